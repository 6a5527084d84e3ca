-- A retailer's star schema, as a dashboard tool queries it. Sizes are relative to sale's row count.

CREATE TABLE day       (day_id integer NOT NULL, day date NOT NULL, year integer NOT NULL, quarter integer NOT NULL, weekday text NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE store     (store_id integer NOT NULL, name text NOT NULL, country text NOT NULL, format text NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE promotion (promotion_id integer NOT NULL, name text NOT NULL, medium text NOT NULL) DISTRIBUTED REPLICATED;

-- 1/300.
CREATE TABLE product (
    product_id integer      NOT NULL,
    name       text         NOT NULL,
    brand      text         NOT NULL,
    category   text         NOT NULL,
    unit_cost  numeric(8,2) NOT NULL
) DISTRIBUTED BY (product_id);

-- 1/30.
CREATE TABLE customer (
    customer_id integer NOT NULL,
    name        text    NOT NULL,
    segment     text    NOT NULL,
    city        text    NOT NULL,
    joined      date    NOT NULL
) DISTRIBUTED BY (customer_id);

-- 1. Three lines for each order, in the order of time.
CREATE TABLE sale (
    sale_id      bigint           NOT NULL,
    order_id     bigint           NOT NULL,
    day_id       integer          NOT NULL,
    sold_at      timestamp        NOT NULL,
    customer_id  integer          NOT NULL,
    product_id   integer          NOT NULL,
    store_id     integer          NOT NULL,
    promotion_id integer,
    channel      text             NOT NULL,
    status       text             NOT NULL,
    quantity     integer          NOT NULL,
    price        numeric(10,2)    NOT NULL,
    discount     numeric(4,2)     NOT NULL,
    rating       double precision
) DISTRIBUTED BY (sale_id);
