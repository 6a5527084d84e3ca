-- Clicks and orders with hostile keys: one value or NULL holds a large share of most columns.
-- Sizes are relative to click's row count.

-- 1/30. Account 1 is a robot. A third have no plan, and most have no parent.
CREATE TABLE account (
    account_id integer NOT NULL,
    parent_id  integer,
    plan       text,
    country    text
) DISTRIBUTED BY (account_id);

-- 1. The account is NULL in 40% and the robot in 25%. The visit is NULL in 30%.
CREATE TABLE click (
    click_id   bigint    NOT NULL,
    account_id integer,
    visit_id   bigint,
    clicked_at timestamp NOT NULL,
    page       text,
    campaign   text,
    order_id   bigint,
    millis     integer,
    revenue    numeric(12,2)
) DISTRIBUTED BY (click_id);

-- 1/6. Distributed by a skewed key, so one segment holds far more than its share.
CREATE TABLE purchase (
    order_id   bigint NOT NULL,
    account_id integer,
    coupon     text,
    placed     date,
    amount     numeric(12,2)
) DISTRIBUTED BY (account_id);
