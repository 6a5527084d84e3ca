-- A health insurer's claims over three years. Kept aside: run it to report, never to tune.
-- Sizes are relative to claim_line's row count, which should be 200,000 or more.

-- 48 rows.
CREATE TABLE benefit_plan (
    plan_id    smallint     NOT NULL,
    name       varchar(40)  NOT NULL,
    product    varchar(4)   NOT NULL,
    market     varchar(12)  NOT NULL,
    deductible numeric(8,2) NOT NULL
) DISTRIBUTED REPLICATED;

-- 12,000 rows.
CREATE TABLE diagnosis (
    diagnosis_code varchar(8)   NOT NULL,
    description    text         NOT NULL,
    chapter        varchar(30)  NOT NULL,
    chronic_group  varchar(20),
    risk_weight    numeric(6,4)
) DISTRIBUTED REPLICATED;

-- 6,000 rows.
CREATE TABLE service (
    service_code   varchar(5)   NOT NULL,
    description    text         NOT NULL,
    category       varchar(20)  NOT NULL,
    relative_value numeric(8,2) NOT NULL,
    needs_approval boolean      NOT NULL
) DISTRIBUTED REPLICATED;

-- 4,000 rows.
CREATE TABLE drug (
    ndc        varchar(13)   NOT NULL,
    name       varchar(60)   NOT NULL,
    drug_class varchar(20)   NOT NULL,
    is_generic boolean       NOT NULL,
    unit_price numeric(20,8) NOT NULL
) DISTRIBUTED REPLICATED;

-- 1/2000. A few cover much of the membership.
CREATE TABLE employer (
    employer_id integer       NOT NULL,
    name        varchar(60)   NOT NULL,
    industry    varchar(20)   NOT NULL,
    stop_loss   numeric(12,2)
) DISTRIBUTED BY (employer_id);

-- 1/500. Independent practices belong to no health system, and one laboratory has about a twelfth of all claims.
CREATE TABLE provider (
    npi           bigint      NOT NULL,
    name          varchar(80) NOT NULL,
    specialty     varchar(20) NOT NULL,
    health_system varchar(40),
    state         varchar(2)  NOT NULL,
    in_network    boolean     NOT NULL
) DISTRIBUTED BY (npi);

-- 1/60. A household shares its surname, address and employer. A twentieth of the members make over a third of the claims.
CREATE TABLE member (
    member_id    integer     NOT NULL,
    card_no      varchar(14) NOT NULL,
    household_id integer     NOT NULL,
    last_name    varchar(40) NOT NULL,
    first_name   varchar(40) NOT NULL,
    born         date        NOT NULL,
    sex          varchar(1)  NOT NULL,
    state        varchar(2)  NOT NULL,
    zip          varchar(5),
    email        text,
    employer_id  integer,
    primary_npi  bigint
) DISTRIBUTED BY (member_id);

-- Up to three for each member, one for each year. Cover that is still in force has no end.
CREATE TABLE coverage (
    member_id       integer        NOT NULL,
    plan_id         smallint       NOT NULL,
    starts          date           NOT NULL,
    ends            date,
    monthly_premium numeric(10,2)  NOT NULL,
    risk_score      numeric(24,12)
) DISTRIBUTED BY (member_id);

-- 1/4. Numbered as they are received, which is days or months after the service. Only stays have a discharge.
CREATE TABLE claim (
    claim_id         bigint      NOT NULL,
    member_id        integer     NOT NULL,
    billing_npi      bigint      NOT NULL,
    referring_npi    bigint,
    setting          varchar(12) NOT NULL,
    served           date        NOT NULL,
    discharged       date,
    received_at      timestamp   NOT NULL,
    decided          date,
    status           varchar(8)  NOT NULL,
    denial_reason    varchar(80),
    main_diagnosis   varchar(8)  NOT NULL,
    second_diagnosis varchar(8),
    line_count       smallint    NOT NULL,
    examiner         varchar(20),
    submitter_ref    varchar(32) NOT NULL
) DISTRIBUTED BY (claim_id);

-- 1. From one to twelve for each claim. Nothing is allowed or paid until the claim is decided.
CREATE TABLE claim_line (
    claim_id     bigint         NOT NULL,
    line_no      smallint       NOT NULL,
    served       date           NOT NULL,
    service_code varchar(5)     NOT NULL,
    modifier     varchar(2),
    units        integer        NOT NULL,
    billed       numeric(12,2)  NOT NULL,
    allowed      numeric(12,2),
    member_share numeric(12,2),
    paid         numeric(12,2),
    ceded        numeric(38,10),
    remark       text
) DISTRIBUTED BY (claim_id);

-- 1/3. Members with a chronic condition refill the same few drugs.
CREATE TABLE pharmacy_fill (
    fill_id        bigint         NOT NULL,
    member_id      integer        NOT NULL,
    ndc            varchar(13)    NOT NULL,
    prescriber_npi bigint,
    pharmacy       varchar(40)    NOT NULL,
    filled         date           NOT NULL,
    days_supply    smallint       NOT NULL,
    quantity       numeric(10,3)  NOT NULL,
    cost           numeric(26,11) NOT NULL,
    copay          numeric(8,2)   NOT NULL
) DISTRIBUTED BY (fill_id);

-- About 1/40. Requests to approve a service beforehand.
CREATE TABLE approval (
    approval_no  varchar(16) NOT NULL,
    member_id    integer     NOT NULL,
    service_code varchar(5)  NOT NULL,
    valid_from   date        NOT NULL,
    valid_to     date        NOT NULL,
    outcome      varchar(10) NOT NULL
) DISTRIBUTED BY (approval_no);

-- About 1/25. Calls, appeals and reviews, from one sentence to about two thousand characters. Some name no claim.
CREATE TABLE case_note (
    note_id    bigint      NOT NULL,
    member_id  integer     NOT NULL,
    claim_id   bigint,
    written_at timestamp   NOT NULL,
    kind       varchar(10) NOT NULL,
    author     varchar(20) NOT NULL,
    body       text        NOT NULL
) DISTRIBUTED BY (note_id);
