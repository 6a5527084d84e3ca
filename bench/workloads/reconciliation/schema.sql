-- A freight company's month-end reconciliation: operations, billing, carriers, the bank and the general ledger should agree, and nearly do.
-- Each system numbers its own rows, and each table lies on that number. They refer to one another by other keys: sparse, text and composite.
-- Sizes are relative to ledger_entry's row count. Use `--rows 30000000`.

CREATE TABLE country     (country_code text NOT NULL, zone text NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE depot       (depot_code text NOT NULL, country_code text NOT NULL, entity_id integer NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE entity      (entity_id integer NOT NULL, name text NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE carrier     (carrier_code text NOT NULL, mode text NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE charge_type (charge_code text NOT NULL, is_surcharge boolean NOT NULL, account_no integer NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE account     (account_no integer NOT NULL, name text NOT NULL, kind text NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE fx_rate     (day date NOT NULL, currency text NOT NULL, usd numeric(8,4) NOT NULL) DISTRIBUTED REPLICATED;

-- 1/100. Customer C1 sends a fifth of all consignments.
CREATE TABLE customer (
    customer_no  text    NOT NULL,
    parent_no    text,
    sector       text    NOT NULL,
    country_code text    NOT NULL,
    terms_days   integer NOT NULL
) DISTRIBUTED BY (customer_no);

-- 1/6: what operations moved.
CREATE TABLE consignment (
    consignment_id bigint       NOT NULL,
    waybill        text         NOT NULL,
    order_ref      bigint       NOT NULL,
    customer_no    text         NOT NULL,
    origin         text         NOT NULL,
    destination    text         NOT NULL,
    carrier_code   text         NOT NULL,
    carrier_ref    bigint       NOT NULL,
    shipped_date   date         NOT NULL,
    delivered_date date,
    weight_kg      numeric(9,2) NOT NULL
) DISTRIBUTED BY (consignment_id);

-- About 1/6. An invoice is known by its entity and number together.
CREATE TABLE invoice (
    invoice_id   bigint        NOT NULL,
    entity_id    integer       NOT NULL,
    invoice_no   bigint        NOT NULL,
    document_no  text          NOT NULL,
    customer_no  text          NOT NULL,
    invoice_date date          NOT NULL,
    currency     text          NOT NULL,
    total        numeric(14,2) NOT NULL
) DISTRIBUTED BY (invoice_id);

-- About 1/3.
CREATE TABLE invoice_line (
    line_id      bigint        NOT NULL,
    entity_id    integer       NOT NULL,
    invoice_no   bigint        NOT NULL,
    waybill      text          NOT NULL,
    charge_code  text          NOT NULL,
    invoice_date date          NOT NULL,
    amount       numeric(12,2) NOT NULL
) DISTRIBUTED BY (line_id);

-- About 1/6: what carriers charged, each under its own reference.
CREATE TABLE carrier_bill (
    bill_id      bigint        NOT NULL,
    document_no  text          NOT NULL,
    carrier_code text          NOT NULL,
    carrier_ref  bigint        NOT NULL,
    bill_date    date          NOT NULL,
    billed_kg    numeric(9,2)  NOT NULL,
    amount       numeric(12,2) NOT NULL
) DISTRIBUTED BY (bill_id);

-- About 1/7: receipts, with the reference as the payer typed it.
CREATE TABLE bank_line (
    bank_line_id bigint        NOT NULL,
    value_date   date          NOT NULL,
    payer_no     text          NOT NULL,
    reference    text,
    currency     text          NOT NULL,
    amount       numeric(14,2) NOT NULL
) DISTRIBUTED RANDOMLY;

-- About 1. A journal has a debit, which is positive, and a credit.
CREATE TABLE ledger_entry (
    entry_id    bigint        NOT NULL,
    journal_no  bigint        NOT NULL,
    entity_id   integer       NOT NULL,
    account_no  integer       NOT NULL,
    document_no text          NOT NULL,
    order_ref   bigint,
    posted_date date          NOT NULL,
    posted_by   integer       NOT NULL,
    amount      numeric(14,2) NOT NULL
) DISTRIBUTED BY (entry_id);
