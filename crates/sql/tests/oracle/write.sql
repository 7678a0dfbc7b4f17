CREATE TABLE items (id serial PRIMARY KEY, sku varchar(4) UNIQUE, stock int NOT NULL DEFAULT 5 CHECK (stock >= 0), price numeric(5, 2))
CREATE TABLE log (item int, note text DEFAULT 'none')
CREATE TABLE always (id bigint GENERATED ALWAYS AS IDENTITY (START WITH 10 INCREMENT BY 5) PRIMARY KEY, n int)

INSERT INTO items (sku, price) VALUES ('a', 1.005), ('b', '2') RETURNING *
INSERT INTO items VALUES (DEFAULT, 'c', DEFAULT), (10, 'd', 1.6) RETURNING id, stock * 2 AS twice, 'x'
INSERT INTO items DEFAULT VALUES RETURNING items.id
INSERT INTO log SELECT id, sku FROM items WHERE sku > 'a' RETURNING *
INSERT INTO log (note, item) SELECT count(*), '7' FROM items RETURNING *
INSERT INTO log VALUES (1), ((SELECT max(id) FROM items)), (2), (2) RETURNING *
WITH x AS (SELECT 40 AS n) INSERT INTO log SELECT n + g FROM x, generate_series(1, 2) g RETURNING item
INSERT INTO always (n) VALUES (1), (2) RETURNING *
INSERT INTO always OVERRIDING SYSTEM VALUE VALUES (1, 1) RETURNING *
INSERT INTO always VALUES (2, 2)
UPDATE always SET id = 3
UPDATE always SET id = DEFAULT WHERE id = 1 RETURNING id
INSERT INTO log (item) VALUES (nextval('always_id_seq')), (nextval('public."always_id_seq"'::regclass)) RETURNING item

INSERT INTO items (id, sku) VALUES (1, 'z') ON CONFLICT DO NOTHING RETURNING *
INSERT INTO items AS i (id, sku, stock) VALUES (20, 'a', 2) ON CONFLICT (sku) DO UPDATE SET stock = i.stock + excluded.stock WHERE excluded.stock > 0 RETURNING *
INSERT INTO items (id, sku) VALUES (1, 'y') ON CONFLICT ON CONSTRAINT items_pkey DO UPDATE SET (sku, price) = (excluded.sku, DEFAULT) RETURNING *
INSERT INTO items (id, sku) VALUES (21, 'y') ON CONFLICT ON CONSTRAINT items_sku_key DO NOTHING
INSERT INTO items (id, sku) VALUES (21, 'y') ON CONFLICT (id) DO NOTHING
INSERT INTO items (id) VALUES (1) ON CONFLICT (stock) DO NOTHING
INSERT INTO items (id) VALUES (1) ON CONFLICT ON CONSTRAINT missing DO NOTHING
INSERT INTO items (id) VALUES (1) ON CONFLICT DO UPDATE SET stock = 1
INSERT INTO items (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET stock = stock + 1

UPDATE items SET stock = stock + 1, price = stock / 3.0 WHERE id IN (1, 2) RETURNING *
UPDATE items i SET stock = (SELECT count(*) FROM log WHERE item = i.id) WHERE EXISTS (SELECT 1 FROM log WHERE item = i.id) RETURNING i.id, stock
UPDATE items SET price = v.price FROM (VALUES (1, 9.5), (2, 8)) v (id, price) WHERE items.id = v.id RETURNING items.*
UPDATE items SET stock = DEFAULT RETURNING stock
DELETE FROM log USING items WHERE item = id AND sku = 'b' RETURNING note
DELETE FROM log WHERE item NOT IN (SELECT id FROM items) RETURNING *
SELECT * FROM log
TRUNCATE log, always
SELECT * FROM log

INSERT INTO items VALUES ($1, $2, $3, $4), ($5, $6, $7 + 1, $8::int)
INSERT INTO items (id, sku) SELECT $1, $2 WHERE $3 > 1 ON CONFLICT (id) DO UPDATE SET price = $4 RETURNING id + $5
UPDATE items SET sku = $1, stock = stock + $2 WHERE id = $3
UPDATE log SET note = $1 WHERE item = $1
DELETE FROM items WHERE id = ANY($1) RETURNING sku

INSERT INTO missing VALUES (1)
INSERT INTO items (missing) VALUES (1)
INSERT INTO items (id, id) VALUES (1, 1)
INSERT INTO items (id) VALUES (1, 2)
INSERT INTO items (id, sku) VALUES (1)
INSERT INTO items (id) VALUES (31), (32, 'x')
INSERT INTO items (id) VALUES (id)
INSERT INTO items (id) VALUES ('x')
INSERT INTO items (id) VALUES (true)
INSERT INTO items (id) VALUES (3000000000)
INSERT INTO items (id, sku) VALUES (30, 'too long')
INSERT INTO items (id, stock) VALUES (30, NULL)
INSERT INTO items (id, stock) VALUES (30, -1)
INSERT INTO items (id) VALUES (count(*))
INSERT INTO items (id) SELECT sku FROM items
UPDATE items SET missing = 1
UPDATE items SET stock = 1, stock = 2
UPDATE items SET stock = sum(stock)
UPDATE items SET (stock, price) = (1, 2, 3)
UPDATE items SET sku = sku || 'long'
DELETE FROM items RETURNING count(*)
UPDATE items SET stock = 1 FROM LATERAL (SELECT items.id) own
UPDATE items SET stock = 1 FROM log, generate_series(1, stock) n
DELETE FROM items USING log JOIN LATERAL (SELECT sku) own ON true
UPDATE items SET stock = n FROM log, LATERAL (SELECT log.item + 1 AS n) own WHERE id = -item
