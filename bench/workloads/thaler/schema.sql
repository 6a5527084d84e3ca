-- Thaler: a retail bank's month end. An account is named by two columns, postings lie on no key and in no order, card
-- authorisations lie on a skewed key, most foreign keys may be null, and rates and terms hold "as of" a date.
-- Sizes are relative to posting's row count.

-- 12 currencies, repriced every third day.
CREATE TABLE exchange_rate (currency text NOT NULL, valid_from date NOT NULL, euros numeric(10,6) NOT NULL) DISTRIBUTED REPLICATED;

-- 40 rows.
CREATE TABLE fee_band (band integer NOT NULL, low numeric(14,2) NOT NULL, high numeric(14,2) NOT NULL, fee numeric(6,2) NOT NULL) DISTRIBUTED BY (band);

-- 1,000 rows.
CREATE TABLE branch (branch_id smallint NOT NULL, district varchar(20) NOT NULL, state char(2) NOT NULL) DISTRIBUTED BY (branch_id);

-- 1/400. Merchant 1 has a fifth of all card payments.
CREATE TABLE merchant (merchant_id integer NOT NULL, name varchar(40) NOT NULL, trade smallint NOT NULL, country char(2) NOT NULL) DISTRIBUTED BY (merchant_id);

-- 1/100.
CREATE TABLE party (
    party_id bigint      NOT NULL,
    name     varchar(60) NOT NULL,
    born     date,
    segment  varchar(12) NOT NULL,
    phone    varchar(20)
) DISTRIBUTED BY (party_id);

-- 1/50. Numbers start again in every branch.
CREATE TABLE account (
    branch_id  smallint    NOT NULL,
    account_no integer     NOT NULL,
    holder_id  bigint      NOT NULL,
    partner_id bigint,
    product    varchar(12) NOT NULL,
    currency   text        NOT NULL,
    opened     date        NOT NULL,
    closed     date
) DISTRIBUTED BY (branch_id, account_no);

-- Four for each account. The last has no end.
CREATE TABLE account_terms (
    branch_id  smallint     NOT NULL,
    account_no integer      NOT NULL,
    valid_from date         NOT NULL,
    valid_to   date,
    interest   numeric(6,4) NOT NULL
) DISTRIBUTED RANDOMLY;

-- Twelve for each account.
CREATE TABLE balance (
    branch_id  smallint      NOT NULL,
    account_no integer       NOT NULL,
    month      date          NOT NULL,
    amount     numeric(18,2) NOT NULL
) DISTRIBUTED BY (account_no, month);

-- 1. One clearing account has a twentieth of them. Three in ten are by card, and two in ten are transfers.
CREATE TABLE posting (
    posting_id    bigint        NOT NULL,
    branch_id     smallint      NOT NULL,
    account_no    integer       NOT NULL,
    booked_at     timestamp     NOT NULL,
    amount        numeric(18,2) NOT NULL,
    channel       varchar(10)   NOT NULL,
    auth_id       bigint,
    to_branch_id  smallint,
    to_account_no integer,
    reference     varchar(40)
) DISTRIBUTED RANDOMLY;

-- 1/3. A tenth were never posted.
CREATE TABLE card_auth (
    auth_id     bigint        NOT NULL,
    branch_id   smallint      NOT NULL,
    account_no  integer       NOT NULL,
    merchant_id integer       NOT NULL,
    asked_at    timestamp     NOT NULL,
    amount      numeric(18,2) NOT NULL,
    is_online   boolean       NOT NULL
) DISTRIBUTED BY (merchant_id);
