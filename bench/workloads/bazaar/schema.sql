-- Bazaar: a web shop's page views and orders. It is what Kestrel is not: its keys are sparse or text, its tables
-- are stored on keys that they are not joined on, and its queries search and group by strings.
-- Sizes are relative to page_view's row count.

CREATE TABLE country (code text NOT NULL, name text NOT NULL, tax_rate double precision NOT NULL) DISTRIBUTED REPLICATED;

-- 2,000 rows.
CREATE TABLE campaign (campaign_id integer NOT NULL, channel text NOT NULL, starts timestamp NOT NULL, ends timestamp NOT NULL) DISTRIBUTED REPLICATED;

-- 1/200.
CREATE TABLE product (
    sku      text         NOT NULL,
    category text         NOT NULL,
    brand    text         NOT NULL,
    title    text         NOT NULL,
    price    numeric(8,2) NOT NULL
) DISTRIBUTED BY (sku);

-- 1/50.
CREATE TABLE customer (
    customer_id bigint NOT NULL,
    email       text   NOT NULL,
    country     text   NOT NULL,
    joined      date   NOT NULL
) DISTRIBUTED BY (customer_id);

-- 1. A third of the views have no customer.
CREATE TABLE page_view (
    view_id     bigint           NOT NULL,
    visit_id    bigint           NOT NULL,
    customer_id bigint,
    seen_at     timestamp        NOT NULL,
    sku         text,
    url         text             NOT NULL,
    browser     text             NOT NULL,
    load_ms     double precision NOT NULL
) DISTRIBUTED BY (view_id);

-- 1/5.
CREATE TABLE order_line (
    order_no    text         NOT NULL,
    customer_id bigint       NOT NULL,
    sku         text         NOT NULL,
    ordered_at  timestamp    NOT NULL,
    quantity    integer      NOT NULL,
    paid        numeric(10,2) NOT NULL,
    status      text         NOT NULL
) DISTRIBUTED RANDOMLY;
