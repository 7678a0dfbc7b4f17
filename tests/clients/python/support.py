"""What the Python suites share. They find their node in PGHOST and PGPORT."""

import psycopg


def query(sql, params=None):
    with psycopg.connect(autocommit=True) as connection:
        cursor = connection.execute(sql, params)
        return cursor.fetchall() if cursor.description else None


def hits(cache):
    return next(row[4] for row in query("SHOW CACHES") if row[0] == cache)


def paste_suggestions(prefix, page):
    """Makes the caches suggested for what `page` reads, and returns their names."""
    before = {row[3].partition(" AS ")[2]: row[0] for row in query("SHOW UNCACHED QUERIES")}
    page()
    names = []
    for calls, _, _, suggestion, *_ in query("SHOW UNCACHED QUERIES"):
        shape = suggestion.partition(" AS ")[2]
        if prefix in suggestion and calls != before.get(shape):
            assert suggestion.startswith("CREATE CACHE"), suggestion
            # Other suites are making caches too, so the suggested name may be taken by now.
            names.append(f"{prefix}{len(names)}")
            query(f"CREATE CACHE {names[-1]} AS {shape}")
    return names


def served(names, page):
    """Whether loading `page` again and again hits each of these caches."""
    before = [hits(name) for name in names]
    for _ in range(5):
        page()
    return all(hits(name) > count for name, count in zip(names, before))
