-- Bazaar: a shop, as Django writes it. Most visitors only browse. apps/README.md explains this file's form.

CREATE TABLE auth_user (
    id bigint PRIMARY KEY, username varchar(150) NOT NULL, email varchar(254) NOT NULL,
    first_name varchar(150) NOT NULL, is_active boolean NOT NULL, date_joined timestamptz NOT NULL);
ROWS auth_user(40000, 0.8): id = id, username = concat('user', id), email = concat('user', id, '@example.com'),
    first_name = text(8), is_active = 't', date_joined = time;

CREATE TABLE django_session (
    session_key varchar(40) PRIMARY KEY, session_data text NOT NULL, expire_date timestamptz NOT NULL);
ROWS django_session(40000, 0.8): session_key = concat('k7d0c1s9x2m4', id), session_data = text(120),
    expire_date = '2040-01-01T00:00:00Z';

CREATE TABLE shop_category (
    id bigint PRIMARY KEY, parent_id bigint, name varchar(100) NOT NULL, slug varchar(50) NOT NULL);
ROWS shop_category(240, 0.9): id = id, parent_id = maybe(95, any(shop_category)), name = text(14),
    slug = concat('category-', id);

CREATE TABLE shop_brand (id bigint PRIMARY KEY, name varchar(100) NOT NULL, slug varchar(50) NOT NULL);
ROWS shop_brand(400, 0.9): id = id, name = text(12), slug = concat('brand-', id);

CREATE TABLE shop_tag (id bigint PRIMARY KEY, name varchar(50) NOT NULL);
ROWS shop_tag(300, 0.9): id = id, name = text(9);

CREATE TABLE shop_product (
    id bigint PRIMARY KEY, category_id bigint NOT NULL, brand_id bigint, name varchar(200) NOT NULL,
    slug varchar(50) NOT NULL UNIQUE, description text NOT NULL, is_active boolean NOT NULL,
    created_at timestamptz NOT NULL);
ROWS shop_product(20000, 1.1): id = id, category_id = skewed(shop_category), brand_id = maybe(95, skewed(shop_brand)),
    name = text(32), slug = concat('product-', id), description = text(400),
    is_active = either(95, 't', 'f'), created_at = time;

CREATE TABLE shop_product_tags (id bigint PRIMARY KEY, product_id bigint NOT NULL, tag_id bigint NOT NULL);
ROWS shop_product_tags(40000, 0.9, product_id, tag_id): id = id, product_id = parent(2), tag_id = skewed(shop_tag);

CREATE TABLE shop_variant (
    id bigint PRIMARY KEY, product_id bigint NOT NULL, sku varchar(32) NOT NULL, name varchar(100) NOT NULL,
    price numeric(10, 2) NOT NULL, stock integer NOT NULL);
ROWS shop_variant(60000, 0.9): id = id, product_id = parent(3), sku = concat('SKU-', id), name = text(10),
    price = money(3, 300), stock = either(75, int(1, 400), 0);

CREATE TABLE shop_review (
    id bigint PRIMARY KEY, product_id bigint NOT NULL, user_id bigint NOT NULL, rating smallint NOT NULL,
    body text NOT NULL, is_approved boolean NOT NULL, created_at timestamptz NOT NULL);
ROWS shop_review(150000, 0.9): id = id, product_id = skewed(shop_product), user_id = any(auth_user),
    rating = pick(1, 2, 3, 4, 4, 5, 5, 5), body = text(160), is_approved = either(93, 't', 'f'), created_at = time;

CREATE TABLE shop_order (
    id bigint PRIMARY KEY, user_id bigint NOT NULL, status varchar(16) NOT NULL, address text NOT NULL,
    created_at timestamptz NOT NULL);
ROWS shop_order(80000, 0.9): id = id, user_id = either(30, skewed(auth_user), any(auth_user)),
    status = either(90, 'delivered', pick('paid', 'shipped', 'cancelled')), address = text(60), created_at = time;

CREATE TABLE shop_orderline (
    id bigint PRIMARY KEY, order_id bigint NOT NULL, variant_id bigint NOT NULL, quantity integer NOT NULL,
    unit_price numeric(10, 2) NOT NULL);
ROWS shop_orderline(240000, 0.9): id = id, order_id = parent(3), variant_id = child(skewed(shop_product), 3),
    quantity = pick(1, 1, 1, 2, 3), unit_price = shop_variant.price(variant_id);

CREATE TABLE shop_cartitem (
    id bigint PRIMARY KEY, user_id bigint NOT NULL, variant_id bigint NOT NULL, quantity integer NOT NULL,
    added_at timestamptz NOT NULL, UNIQUE (user_id, variant_id));
ROWS shop_cartitem(50000, 0.9, user_id, variant_id): id = id, user_id = any(auth_user),
    variant_id = child(skewed(shop_product), 3), quantity = pick(1, 1, 2), added_at = time;

CREATE INDEX ON shop_category (name, id) INCLUDE (slug) WHERE parent_id IS NULL;
CREATE INDEX ON shop_brand (id) INCLUDE (name, slug);
CREATE INDEX ON auth_user (id) INCLUDE (first_name);
CREATE INDEX ON shop_product (category_id, created_at DESC, id DESC) INCLUDE (name, slug, brand_id) WHERE is_active;
CREATE INDEX ON shop_product (brand_id) INCLUDE (id, name, slug) WHERE is_active;
CREATE INDEX ON shop_product_tags (product_id, tag_id);
CREATE INDEX ON shop_variant (product_id, price, id);
CREATE INDEX ON shop_review (product_id, created_at DESC, id DESC) INCLUDE (rating) WHERE is_approved;
CREATE INDEX ON shop_order (user_id, created_at DESC, id DESC) INCLUDE (status);
CREATE INDEX ON shop_orderline (order_id) INCLUDE (id, variant_id, quantity, unit_price);
CREATE INDEX ON shop_orderline (variant_id) INCLUDE (order_id, quantity);

CREATE CACHE menu AS
SELECT "shop_category"."id", "shop_category"."name", "shop_category"."slug" FROM "shop_category"
WHERE "shop_category"."parent_id" IS NULL ORDER BY "shop_category"."name" ASC, "shop_category"."id" ASC;

CREATE CACHE listing AS
SELECT "shop_product"."id", "shop_product"."name", "shop_product"."slug", "shop_brand"."name",
    (SELECT U0."price" FROM "shop_variant" U0 WHERE U0."product_id" = ("shop_product"."id")
     ORDER BY U0."price" ASC LIMIT 1) AS "from_price",
    EXISTS(SELECT 1 AS "a" FROM "shop_variant" U0
           WHERE (U0."product_id" = ("shop_product"."id") AND U0."stock" > 0) LIMIT 1) AS "in_stock",
    (SELECT AVG(U0."rating") AS "average" FROM "shop_review" U0
     WHERE (U0."is_approved" AND U0."product_id" = ("shop_product"."id")) GROUP BY U0."product_id") AS "rating"
FROM "shop_product" LEFT OUTER JOIN "shop_brand" ON ("shop_product"."brand_id" = "shop_brand"."id")
WHERE ("shop_product"."category_id" = $1 AND "shop_product"."is_active")
ORDER BY "shop_product"."created_at" DESC, "shop_product"."id" DESC LIMIT 24 OFFSET $2;

CREATE CACHE listing_count AS
SELECT COUNT(*) AS "__count" FROM "shop_product"
WHERE ("shop_product"."category_id" = $1 AND "shop_product"."is_active");

CREATE CACHE listing_brands AS
SELECT DISTINCT "shop_brand"."id", "shop_brand"."name", "shop_brand"."slug" FROM "shop_brand"
INNER JOIN "shop_product" ON ("shop_brand"."id" = "shop_product"."brand_id")
WHERE ("shop_product"."category_id" = $1 AND "shop_product"."is_active")
ORDER BY "shop_brand"."name" ASC, "shop_brand"."id" ASC LIMIT 30;

CREATE CACHE tags AS
SELECT ("shop_product_tags"."product_id") AS "_prefetch_related_val_product_id", "shop_tag"."id", "shop_tag"."name"
FROM "shop_tag" INNER JOIN "shop_product_tags" ON ("shop_tag"."id" = "shop_product_tags"."tag_id")
WHERE "shop_product_tags"."product_id" = ANY($1);

CREATE CACHE product AS
SELECT "shop_product"."id", "shop_product"."name", "shop_product"."slug", "shop_product"."description",
    "shop_product"."created_at", "shop_category"."id", "shop_category"."name", "shop_category"."slug",
    T3."id", T3."name", T3."slug", "shop_brand"."id", "shop_brand"."name", "shop_brand"."slug"
FROM "shop_product" INNER JOIN "shop_category" ON ("shop_product"."category_id" = "shop_category"."id")
LEFT OUTER JOIN "shop_category" T3 ON ("shop_category"."parent_id" = T3."id")
LEFT OUTER JOIN "shop_brand" ON ("shop_product"."brand_id" = "shop_brand"."id")
WHERE ("shop_product"."is_active" AND "shop_product"."slug" = $1) LIMIT 21;

CREATE CACHE variants AS
SELECT "shop_variant"."id", "shop_variant"."product_id", "shop_variant"."sku", "shop_variant"."name",
    "shop_variant"."price", "shop_variant"."stock"
FROM "shop_variant" WHERE "shop_variant"."product_id" = $1 ORDER BY "shop_variant"."price" ASC, "shop_variant"."id" ASC;

CREATE CACHE ratings AS
SELECT AVG("shop_review"."rating") AS "average", COUNT("shop_review"."id") AS "total",
    COUNT("shop_review"."id") FILTER (WHERE "shop_review"."rating" >= 4) AS "positive",
    COUNT("shop_review"."id") FILTER (WHERE "shop_review"."rating" <= 2) AS "critical"
FROM "shop_review" WHERE ("shop_review"."is_approved" AND "shop_review"."product_id" = $1);

CREATE CACHE reviews AS
SELECT "shop_review"."id", "shop_review"."rating", "shop_review"."body", "shop_review"."created_at",
    "auth_user"."id", "auth_user"."first_name"
FROM "shop_review" INNER JOIN "auth_user" ON ("shop_review"."user_id" = "auth_user"."id")
WHERE ("shop_review"."is_approved" AND "shop_review"."product_id" = $1)
ORDER BY "shop_review"."created_at" DESC, "shop_review"."id" DESC LIMIT 10 OFFSET $2;

CREATE CACHE has_bought AS
SELECT 1 AS "a" FROM "shop_orderline"
INNER JOIN "shop_order" ON ("shop_orderline"."order_id" = "shop_order"."id")
INNER JOIN "shop_variant" ON ("shop_orderline"."variant_id" = "shop_variant"."id")
WHERE ("shop_order"."user_id" = $1 AND "shop_variant"."product_id" = $2
    AND NOT ("shop_order"."status" = 'cancelled')) LIMIT 1;

CREATE CACHE bestsellers AS
SELECT "shop_product"."id", "shop_product"."name", "shop_product"."slug", SUM("shop_orderline"."quantity") AS "sold"
FROM "shop_product" INNER JOIN "shop_variant" ON ("shop_product"."id" = "shop_variant"."product_id")
INNER JOIN "shop_orderline" ON ("shop_variant"."id" = "shop_orderline"."variant_id")
WHERE ("shop_product"."brand_id" = $1 AND "shop_product"."is_active")
GROUP BY "shop_product"."id" ORDER BY 4 DESC, "shop_product"."id" ASC LIMIT 12;

CREATE CACHE cart AS
SELECT "shop_cartitem"."id", "shop_cartitem"."variant_id", "shop_cartitem"."quantity", "shop_variant"."name",
    "shop_variant"."price", "shop_product"."name", "shop_product"."slug"
FROM "shop_cartitem" INNER JOIN "shop_variant" ON ("shop_cartitem"."variant_id" = "shop_variant"."id")
INNER JOIN "shop_product" ON ("shop_variant"."product_id" = "shop_product"."id")
WHERE "shop_cartitem"."user_id" = $1 ORDER BY "shop_cartitem"."added_at" ASC, "shop_cartitem"."id" ASC;

CREATE CACHE cart_total AS
SELECT COALESCE(SUM("shop_cartitem"."quantity"), 0) AS "items",
    SUM(("shop_cartitem"."quantity" * "shop_variant"."price")) AS "total"
FROM "shop_cartitem" INNER JOIN "shop_variant" ON ("shop_cartitem"."variant_id" = "shop_variant"."id")
WHERE "shop_cartitem"."user_id" = $1;

CREATE CACHE orders AS
SELECT "shop_order"."id", "shop_order"."status", "shop_order"."created_at", COUNT("shop_orderline"."id") AS "lines",
    SUM(("shop_orderline"."quantity" * "shop_orderline"."unit_price")) AS "total"
FROM "shop_order" LEFT OUTER JOIN "shop_orderline" ON ("shop_order"."id" = "shop_orderline"."order_id")
WHERE "shop_order"."user_id" = $1 GROUP BY "shop_order"."id"
ORDER BY "shop_order"."created_at" DESC, "shop_order"."id" DESC LIMIT 10;

-- The clock is an argument, so no cache could hit.
PREPARE session AS
SELECT "django_session"."session_key", "django_session"."session_data", "django_session"."expire_date"
FROM "django_session" WHERE ("django_session"."expire_date" > $1 AND "django_session"."session_key" = $2) LIMIT 21;

PREPARE put_in_cart AS
INSERT INTO "shop_cartitem" ("id", "user_id", "variant_id", "quantity", "added_at") VALUES ($1, $2, $3, $4, $5)
ON CONFLICT("user_id", "variant_id") DO UPDATE SET "quantity" = EXCLUDED."quantity" RETURNING "shop_cartitem"."id";
PREPARE empty_cart AS DELETE FROM "shop_cartitem" WHERE "shop_cartitem"."id" = ANY($1);
PREPARE add_order AS
INSERT INTO "shop_order" ("id", "user_id", "status", "address", "created_at") VALUES ($1, $2, 'paid', $3, $4)
RETURNING "shop_order"."id";
PREPARE add_lines AS
INSERT INTO "shop_orderline" ("id", "order_id", "variant_id", "quantity", "unit_price")
VALUES ($1, $2, $3, 1, $4), ($5, $6, $7, 1, $8) RETURNING "shop_orderline"."id";
PREPARE take_stock AS
UPDATE "shop_variant" SET "stock" = ("shop_variant"."stock" - 1)
WHERE ("shop_variant"."id" = $1 AND "shop_variant"."stock" > 0);
PREPARE add_review AS
INSERT INTO "shop_review" ("id", "product_id", "user_id", "rating", "body", "is_approved", "created_at")
VALUES ($1, $2, $3, $4, $5, true, $6) RETURNING "shop_review"."id";
PREPARE set_status AS UPDATE "shop_order" SET "status" = $1 WHERE "shop_order"."id" = $2;
PREPARE set_variant AS UPDATE "shop_variant" SET "price" = $1, "stock" = $2 WHERE "shop_variant"."id" = $3;

PAGE category(280): c = hot(shop_category), menu(), listing_count(c), listing(c, either(75, 0, pick(24, 24, 48))),
    tags(all(listing.id)), listing_brands(c);
PAGE product_as_guest(380): menu(), product(shop_product.slug(hot(shop_product))), p = first(product.id),
    variants(p), ratings(p), reviews(p, 0);
PAGE product_as_customer(110): u = hot(auth_user), session(now, django_session.session_key(u)), menu(), cart_total(u),
    product(shop_product.slug(hot(shop_product))), p = first(product.id), variants(p), ratings(p), reviews(p, 0),
    has_bought(u, p);
PAGE more_reviews(50): reviews(hot(shop_product), pick(10, 10, 20, 30));
PAGE brand(20): menu(), bestsellers(hot(shop_brand));
PAGE view_cart(60): u = hot(auth_user), session(now, django_session.session_key(u)), cart(u), cart_total(u);
PAGE order_history(35): u = hot(auth_user), session(now, django_session.session_key(u)), cart_total(u), orders(u);
PAGE add_to_cart(35): u = hot(auth_user), session(now, django_session.session_key(u)),
    put_in_cart(new(shop_cartitem), u, child(hot(shop_product), 3), pick(1, 1, 2), now), cart_total(u);
PAGE checkout(12): u = hot(auth_user), cart(u), a = first(cart.variant_id), b = last(cart.variant_id), only_if(a),
    o = new(shop_order), begin(), add_order(o, u, text(60), now),
    add_lines(new(shop_orderline), o, a, shop_variant.price(a), new(shop_orderline), o, b, shop_variant.price(b)),
    take_stock(a), take_stock(b), empty_cart(all(cart.id)), commit();
PAGE write_review(4): add_review(new(shop_review), skewed(shop_product), hot(auth_user), int(1, 5), text(160), now);
PAGE ship(10): set_status(pick('shipped', 'delivered'), any(shop_order));
PAGE restock(4): set_variant(money(3, 300), int(50, 400), child(skewed(shop_product), 3));
