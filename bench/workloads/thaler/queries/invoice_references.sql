-- Invoice numbers picked out of free text.
-- order: total
-- class: medium
-- weight: 3
-- $branch: 2..1000
-- $no: 0..19
SELECT CAST(split_part(substring(reference FROM 5), '/', 1) AS integer) % 16 AS desk, count(*) AS payments, sum(amount) AS paid, max(lower(reference)) AS last
FROM posting
WHERE reference ~ '^INV-[0-9]*${no}/[0-9]{2}' OR upper(reference) LIKE 'INV-${branch}%'
GROUP BY 1
ORDER BY 1;
