-- Marts: an online shop as a loading tool leaves it, for the long queries that modelling and dashboard tools write. Keys are
-- md5 texts and uuids, orders come from three sources, customers and prices change slowly, and nearly every column may be null.
-- Sizes are relative to order_line's row count.

-- 1/60 customers, with three versions each. The last has no end.
CREATE TABLE customer_snapshot (
    version_key  text NOT NULL,
    customer_key text NOT NULL,
    email        text,
    tier         text,
    country      text,
    manager_id   integer,
    valid_from   timestamp NOT NULL,
    valid_to     timestamp
) DISTRIBUTED BY (version_key);

-- 1/600.
CREATE TABLE product (product_id uuid NOT NULL, title text, category_id integer, brand_id integer, supplier_id integer, grams integer) DISTRIBUTED BY (product_id);

-- Four for each product.
CREATE TABLE product_cost (product_id uuid NOT NULL, from_day date NOT NULL, to_day date NOT NULL, unit_cost numeric(12,4)) DISTRIBUTED RANDOMLY;

CREATE TABLE category (category_id integer NOT NULL, category text, department text) DISTRIBUTED BY (category_id);
CREATE TABLE brand (brand_id integer NOT NULL, brand text, is_own boolean) DISTRIBUTED BY (brand_id);
CREATE TABLE supplier (supplier_id integer NOT NULL, supplier text, country text) DISTRIBUTED BY (supplier_id);
CREATE TABLE manager (manager_id integer NOT NULL, manager text, team text) DISTRIBUTED BY (manager_id);
CREATE TABLE country (country text NOT NULL, country_name text, region text, currency text) DISTRIBUTED BY (country);
CREATE TABLE campaign (campaign_id integer NOT NULL, campaign text, medium text) DISTRIBUTED BY (campaign_id);
CREATE TABLE weight_band (band text NOT NULL, from_grams integer NOT NULL, to_grams integer NOT NULL, postage numeric(8,2)) DISTRIBUTED BY (band);
CREATE TABLE daily_rate (currency text NOT NULL, day date NOT NULL, rate numeric(12,6)) DISTRIBUTED BY (day);
CREATE TABLE calendar (day date NOT NULL, fiscal_year integer, fiscal_period integer, is_weekend boolean) DISTRIBUTED BY (day);

-- 1/5, 1/10 and 1/30. A few customers place a large share of the orders, and a tenth of the shop's orders are by guests.
CREATE TABLE web_order (
    order_key text NOT NULL, customer_key text, placed_at timestamp, status text, currency text, campaign_id integer,
    shipping numeric(10,2), is_deleted boolean, synced_at timestamp
) DISTRIBUTED BY (order_key);
CREATE TABLE app_order (
    order_key text NOT NULL, customer_key text, created_at timestamp, state text, currency text, campaign_id integer,
    shipping_cents integer, synced_at timestamp
) DISTRIBUTED RANDOMLY;
CREATE TABLE phone_order (order_key text NOT NULL, customer_key text, taken_on date, status text, synced_at timestamp) DISTRIBUTED BY (customer_key);

-- 1. Three for each order.
CREATE TABLE order_line (
    line_id    uuid NOT NULL,
    order_key  text NOT NULL,
    product_id uuid,
    quantity   integer,
    price      numeric(12,2),
    discount   numeric(12,2),
    tax        numeric(12,4)
) DISTRIBUTED BY (line_id);

-- 2/5. Some orders have two, and some none.
CREATE TABLE payment (payment_id uuid NOT NULL, order_key text, method text, status text, amount numeric(14,2), fee numeric(10,3), paid_at timestamp) DISTRIBUTED BY (payment_id);

-- 1/25.
CREATE TABLE refund (refund_id bigint NOT NULL, line_id uuid, reason text, amount numeric(12,2), refunded_at timestamp) DISTRIBUTED BY (refund_id);
