-- The accounts likeliest to leave, each with its last comment and, for large ones, its claims.
-- order: total
-- class: medium
-- weight: 3
-- $segment: retail | industry | health | government
SELECT c.consignee_id, c.name, c.profile,
       (SELECT e.customer_comment FROM parcel_event e
        WHERE e.consignee_id = c.consignee_id AND e.customer_comment IS NOT NULL
        ORDER BY e.event_time DESC, e.event_id LIMIT 1) AS last_comment,
       CASE WHEN c.credit_limit > 10000 THEN (SELECT sum(e.claim_amount) FROM parcel_event e WHERE e.consignee_id = c.consignee_id) END AS claims
FROM consignee c
WHERE c.segment = '${segment}'
ORDER BY c.churn_risk DESC, c.consignee_id
LIMIT 30;
