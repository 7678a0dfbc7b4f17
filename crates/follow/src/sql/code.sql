-- All functions and operators. What is built in has an xmin of 1 until it is altered, as by REVOKE.
concat(
    (SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_proc WHERE xmin <> 1 AND COUNTS), '|',
    (SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_operator WHERE xmin <> 1))
