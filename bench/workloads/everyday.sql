-- Everyday queries over the tables of TPC-DS, for finding plans that are far from the best. journal/everyday-queries.md has their times.

-- latest
SELECT count(*), sum(ss_net_paid) FROM (SELECT ss_net_paid, row_number() OVER (PARTITION BY ss_customer_sk ORDER BY ss_sold_date_sk DESC, ss_ticket_number DESC, ss_item_sk) rn FROM store_sales WHERE ss_customer_sk IS NOT NULL AND ss_sold_date_sk IS NOT NULL) t WHERE rn = 1;

-- distinct_on
SELECT count(*), sum(cs_net_paid) FROM (SELECT DISTINCT ON (cs_bill_customer_sk, cs_warehouse_sk) cs_net_paid FROM catalog_sales ORDER BY cs_bill_customer_sk, cs_warehouse_sk, cs_order_number DESC, cs_item_sk) t;

-- cohort
WITH first AS (SELECT ss_customer_sk c, min(date_trunc('month', d_date)) m0 FROM store_sales JOIN date_dim ON d_date_sk = ss_sold_date_sk GROUP BY 1)
SELECT m0::date, (extract(year from d_date) - extract(year from m0))::int y, count(DISTINCT ss_customer_sk), sum(ss_net_paid) FROM store_sales JOIN date_dim ON d_date_sk = ss_sold_date_sk JOIN first ON c = ss_customer_sk GROUP BY 1, 2 ORDER BY 1, 2;

-- islands
WITH d AS (SELECT DISTINCT ss_item_sk i, ss_sold_date_sk d FROM store_sales WHERE ss_sold_date_sk IS NOT NULL), g AS (SELECT i, d - row_number() OVER (PARTITION BY i ORDER BY d) grp FROM d)
SELECT n, count(*) FROM (SELECT i, grp, count(*) n FROM g GROUP BY 1, 2) t GROUP BY 1 ORDER BY 1;

-- sessions
WITH a AS (SELECT ws_bill_customer_sk c, ws_sold_date_sk d, ws_order_number o, ws_item_sk i, ws_net_paid p, CASE WHEN ws_sold_date_sk - lag(ws_sold_date_sk) OVER (PARTITION BY ws_bill_customer_sk ORDER BY ws_sold_date_sk, ws_order_number, ws_item_sk) > 60 THEN 1 ELSE 0 END s FROM web_sales WHERE ws_sold_date_sk IS NOT NULL),
b AS (SELECT *, sum(s) OVER (PARTITION BY c ORDER BY d, o, i) n FROM a) SELECT count(*), max(t) FROM (SELECT c, n, sum(p) t FROM b GROUP BY 1, 2) x;

-- full_recon
SELECT CASE WHEN s.k IS NULL THEN 'no sale' WHEN r.k IS NULL THEN 'no return' WHEN s.q = r.q THEN 'whole' ELSE 'part' END, count(*), sum(coalesce(s.a, 0) - coalesce(r.a, 0))
FROM (SELECT ss_ticket_number k, sum(ss_quantity) q, sum(ss_net_paid) a FROM store_sales GROUP BY 1) s FULL JOIN (SELECT sr_ticket_number k, sum(sr_return_quantity) q, sum(sr_return_amt) a FROM store_returns GROUP BY 1) r ON s.k = r.k GROUP BY 1 ORDER BY 1;

-- basket
SELECT a.i_category, b.i_category, count(*) FROM web_sales x JOIN web_sales y ON x.ws_order_number = y.ws_order_number AND x.ws_item_sk < y.ws_item_sk JOIN item a ON a.i_item_sk = x.ws_item_sk JOIN item b ON b.i_item_sk = y.ws_item_sk WHERE a.i_category IS NOT NULL AND b.i_category IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- fanout_two_facts
SELECT i_category, count(*), sum(cs_quantity), sum(ws_quantity) FROM catalog_sales JOIN web_sales ON cs_bill_customer_sk = ws_bill_customer_sk JOIN item ON i_item_sk = cs_item_sk WHERE i_category IS NOT NULL GROUP BY 1 ORDER BY 1;

-- left_counts
SELECT n, count(*) FROM (SELECT c_customer_sk, count(DISTINCT ws_order_number) + count(DISTINCT wr_order_number) n FROM customer LEFT JOIN web_sales ON ws_bill_customer_sk = c_customer_sk LEFT JOIN web_returns ON wr_refunded_customer_sk = c_customer_sk GROUP BY 1) t GROUP BY 1 ORDER BY 1;

-- scalar_subs
SELECT ca_state, sum(a), sum(b), max(c) FROM (SELECT ca_state, (SELECT count(*) FROM store_sales WHERE ss_customer_sk = c_customer_sk) a, (SELECT sum(ss_net_paid) FROM store_sales WHERE ss_customer_sk = c_customer_sk) b, (SELECT max(ss_sold_date_sk) FROM store_sales WHERE ss_customer_sk = c_customer_sk AND ss_quantity > 50) c FROM customer JOIN customer_address ON ca_address_sk = c_current_addr_sk WHERE ca_state IS NOT NULL) t GROUP BY 1 ORDER BY 1;

-- lateral_top
SELECT count(*), sum(p) FROM customer c, LATERAL (SELECT cs_net_paid p FROM catalog_sales WHERE cs_bill_customer_sk = c_customer_sk AND cs_net_paid IS NOT NULL ORDER BY cs_net_paid DESC LIMIT 3) t WHERE c_birth_month <= 4;

-- percentiles
SELECT i_class, percentile_cont(0.5) WITHIN GROUP (ORDER BY ss_net_paid::float8), percentile_disc(0.9) WITHIN GROUP (ORDER BY ss_quantity), count(*) FROM store_sales JOIN item ON i_item_sk = ss_item_sk WHERE i_class IS NOT NULL GROUP BY 1 ORDER BY 1;

-- ntile_rfm
WITH c AS (SELECT ss_customer_sk k, max(ss_sold_date_sk) r, count(DISTINCT ss_ticket_number) f, sum(ss_net_paid) m FROM store_sales WHERE ss_customer_sk IS NOT NULL GROUP BY 1)
SELECT a, b, d, count(*) FROM (SELECT ntile(5) OVER (ORDER BY r, k) a, ntile(5) OVER (ORDER BY f, k) b, ntile(5) OVER (ORDER BY m, k) d FROM c) t GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- string_agg
SELECT count(DISTINCT s), max(length(s)) FROM (SELECT ws_order_number, string_agg(i_category, ',' ORDER BY i_category) s FROM web_sales JOIN item ON i_item_sk = ws_item_sk GROUP BY 1) t;

-- moving
SELECT count(*), sum(CASE WHEN q * 8 < s THEN 1 ELSE 0 END) FROM (SELECT inv_quantity_on_hand q, sum(inv_quantity_on_hand) OVER (PARTITION BY inv_item_sk, inv_warehouse_sk ORDER BY inv_date_sk ROWS BETWEEN 4 PRECEDING AND 1 PRECEDING) s FROM inventory WHERE inv_warehouse_sk <= 2) t;

-- range_frame
SELECT count(*) FROM (SELECT count(*) OVER (PARTITION BY cs_bill_customer_sk ORDER BY cs_sold_date_sk RANGE BETWEEN 30 PRECEDING AND CURRENT ROW) n FROM catalog_sales WHERE cs_sold_date_sk IS NOT NULL AND cs_bill_customer_sk IS NOT NULL) t WHERE n > 20;

-- share_of_total
SELECT count(*), sum(ss_net_paid) FROM (SELECT ss_net_paid, avg(ss_net_paid) OVER (PARTITION BY ss_item_sk) a, stddev_samp(ss_net_paid) OVER (PARTITION BY ss_item_sk) s FROM store_sales) t WHERE ss_net_paid > a + 3 * s;

-- cube
SELECT count(*), sum(t), sum(u) FROM (SELECT i_category, s_store_name, d_year, d_qoy, sum(ss_net_paid) t, count(DISTINCT ss_customer_sk) u FROM store_sales JOIN item ON i_item_sk = ss_item_sk JOIN store ON s_store_sk = ss_store_sk JOIN date_dim ON d_date_sk = ss_sold_date_sk WHERE d_year = 2000 GROUP BY CUBE (i_category, s_store_name, (d_year, d_qoy))) t;

-- open_on_day
SELECT d_date, count(*), sum(cs_net_paid) FROM date_dim JOIN catalog_sales ON d_date_sk >= cs_sold_date_sk AND d_date_sk < cs_ship_date_sk WHERE d_year = 2000 AND d_dow = 1 GROUP BY 1 ORDER BY 1;

-- funnel
SELECT count(*), count(*) FILTER (WHERE EXISTS (SELECT 1 FROM catalog_sales WHERE cs_bill_customer_sk = ws_bill_customer_sk AND cs_sold_date_sk BETWEEN ws_sold_date_sk AND ws_sold_date_sk + 30)) FROM web_sales;

-- not_exists_later
SELECT count(*), sum(a.cs_net_paid) FROM catalog_sales a WHERE NOT EXISTS (SELECT 1 FROM catalog_sales b WHERE b.cs_bill_customer_sk = a.cs_bill_customer_sk AND b.cs_sold_date_sk > a.cs_sold_date_sk);

-- corr_max
SELECT count(*), sum(a.ss_quantity) FROM store_sales a WHERE a.ss_net_paid = (SELECT max(b.ss_net_paid) FROM store_sales b WHERE b.ss_ticket_number = a.ss_ticket_number);

-- text_key2
SELECT count(*), sum(n) FROM (SELECT lower(c_last_name) || '|' || lower(c_first_name) || '|' || ss_store_sk::text k, count(*) n FROM store_sales JOIN customer ON c_customer_sk = ss_customer_sk GROUP BY 1) t;

-- md5key
SELECT count(DISTINCT md5(coalesce(ws_order_number::text, '') || '-' || coalesce(ws_item_sk::text, ''))) FROM web_sales;

-- pivot
SELECT s_store_name, sum(CASE WHEN d_moy = 1 THEN ss_net_paid * (1 - ss_coupon_amt / 100000) END), sum(CASE WHEN d_moy = 2 THEN ss_net_paid END), sum(CASE WHEN d_moy = 3 THEN ss_net_paid END), sum(CASE WHEN d_moy = 4 THEN ss_net_paid END), sum(CASE WHEN d_moy = 5 THEN ss_net_paid END), sum(CASE WHEN d_moy = 6 THEN ss_net_paid END), avg(CASE WHEN d_moy > 6 THEN ss_quantity END), count(DISTINCT CASE WHEN d_moy = 7 THEN ss_customer_sk END), count(DISTINCT CASE WHEN d_moy = 8 THEN ss_customer_sk END) FROM store_sales JOIN store ON s_store_sk = ss_store_sk JOIN date_dim ON d_date_sk = ss_sold_date_sk GROUP BY 1 ORDER BY 1;

-- ratio
SELECT i_brand, sum(round(ss_net_profit / nullif(ss_net_paid, 0), 4)), avg(ss_sales_price / nullif(ss_list_price, 0)) FROM store_sales JOIN item ON i_item_sk = ss_item_sk WHERE i_brand IS NOT NULL GROUP BY 1 ORDER BY 1;

-- rate_join
SELECT i_category, sum(round(ss_quantity * i_current_price * (1 + s_tax_percentage), 2)), sum(ss_quantity * i_wholesale_cost) FROM store_sales JOIN item ON i_item_sk = ss_item_sk JOIN store ON s_store_sk = ss_store_sk WHERE i_category IS NOT NULL GROUP BY 1 ORDER BY 1;

-- case_on_dim
SELECT ca_state, sum(CASE WHEN cd_gender = 'M' THEN ss_net_paid ELSE 0 END), sum(CASE WHEN i_category = 'Books' THEN ss_quantity * i_current_price END), count(*) FROM store_sales JOIN item ON i_item_sk = ss_item_sk JOIN customer_demographics ON cd_demo_sk = ss_cdemo_sk JOIN customer_address ON ca_address_sk = ss_addr_sk WHERE ca_state IS NOT NULL GROUP BY 1 ORDER BY 1;

-- union_dedupe
SELECT count(*) FROM (SELECT ss_customer_sk, ss_item_sk FROM store_sales UNION SELECT cs_bill_customer_sk, cs_item_sk FROM catalog_sales UNION SELECT ws_bill_customer_sk, ws_item_sk FROM web_sales) t;

-- union_join
SELECT ch, i_category, d_year, sum(p), count(*) FROM (SELECT 's' ch, ss_item_sk i, ss_sold_date_sk d, ss_net_paid p FROM store_sales UNION ALL SELECT 'c', cs_item_sk, cs_sold_date_sk, cs_net_paid FROM catalog_sales UNION ALL SELECT 'w', ws_item_sk, ws_sold_date_sk, ws_net_paid FROM web_sales) t JOIN item ON i_item_sk = i JOIN date_dim ON d_date_sk = d WHERE i_category IS NOT NULL GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- spine
WITH w AS (SELECT DISTINCT d_month_seq m FROM date_dim WHERE d_year BETWEEN 1999 AND 2000), s AS (SELECT ws_item_sk i, d_month_seq m, sum(ws_quantity) q FROM web_sales JOIN date_dim ON d_date_sk = ws_sold_date_sk GROUP BY 1, 2)
SELECT count(*), sum(c) FROM (SELECT sum(coalesce(q, 0)) OVER (PARTITION BY i_item_sk ORDER BY w.m) c FROM item CROSS JOIN w LEFT JOIN s ON s.i = i_item_sk AND s.m = w.m) t;

-- fifo
WITH s AS (SELECT cs_item_sk i, sum(cs_quantity) OVER w - cs_quantity lo, sum(cs_quantity) OVER w hi, cs_sales_price p FROM catalog_sales WHERE cs_quantity IS NOT NULL WINDOW w AS (PARTITION BY cs_item_sk ORDER BY cs_order_number)),
r AS (SELECT ws_item_sk i, sum(ws_quantity) OVER w - ws_quantity lo, sum(ws_quantity) OVER w hi FROM web_sales WHERE ws_quantity IS NOT NULL WINDOW w AS (PARTITION BY ws_item_sk ORDER BY ws_order_number))
SELECT count(*), sum((least(s.hi, r.hi) - greatest(s.lo, r.lo)) * p) FROM s JOIN r ON s.i = r.i AND s.lo < r.hi AND r.lo < s.hi;

-- or_join
SELECT count(*), sum(wr_return_amt) FROM web_returns JOIN customer ON c_customer_sk = wr_refunded_customer_sk OR c_customer_sk = wr_returning_customer_sk WHERE c_birth_month = 3;

-- dups
SELECT count(*), sum(n) FROM (SELECT ss_customer_sk, ss_sold_date_sk, ss_net_paid, count(*) n FROM store_sales GROUP BY 1, 2, 3 HAVING count(*) > 1) t;

-- pareto
SELECT count(*) FILTER (WHERE c <= 0.8 * t), count(*) FROM (SELECT sum(p) OVER (ORDER BY p DESC, k) c, sum(p) OVER () t FROM (SELECT ss_ticket_number k, sum(ss_net_paid) p FROM store_sales WHERE ss_net_paid IS NOT NULL GROUP BY 1) a) b;

-- first_last
SELECT count(*), sum(l - f) FROM (SELECT DISTINCT ws_item_sk, first_value(ws_sales_price) OVER w f, last_value(ws_sales_price) OVER w l FROM web_sales WINDOW w AS (PARTITION BY ws_item_sk ORDER BY ws_order_number ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)) t;

-- mode_stats
SELECT ss_store_sk, mode() WITHIN GROUP (ORDER BY ss_promo_sk) IS NULL, corr(ss_quantity, ss_net_paid), regr_slope(ss_net_profit, ss_sales_price), var_samp(ss_net_paid) FROM store_sales WHERE ss_store_sk IS NOT NULL GROUP BY 1 ORDER BY 1;

-- time_parts
SELECT extract(hour from ts)::int, extract(isodow from ts)::int, count(*), count(DISTINCT date_trunc('week', ts)) FROM (SELECT timestamp '1998-01-01' + (ss_sold_date_sk - 2450815) * interval '1 day' + ss_sold_time_sk * interval '1 second' ts FROM store_sales) t WHERE ts IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- yoy_self
WITH m AS (SELECT ss_customer_sk c, d_year y, sum(ss_net_paid) p FROM store_sales JOIN date_dim ON d_date_sk = ss_sold_date_sk GROUP BY 1, 2)
SELECT coalesce(a.y, b.y + 1), count(*) FILTER (WHERE b.c IS NULL), count(*) FILTER (WHERE a.c IS NULL), sum(a.p - b.p) FROM m a FULL JOIN m b ON a.c = b.c AND a.y = b.y + 1 GROUP BY 1 ORDER BY 1;

-- in_having
SELECT i_category, count(*), sum(ss_net_paid) FROM store_sales JOIN item ON i_item_sk = ss_item_sk WHERE i_category IS NOT NULL AND ss_ticket_number IN (SELECT ss_ticket_number FROM store_sales GROUP BY 1 HAVING count(DISTINCT ss_promo_sk) > 14 AND sum(ss_net_paid) > 30000) GROUP BY 1 ORDER BY 1;

-- rolling_distinct
SELECT d.d_date, count(DISTINCT ws_bill_customer_sk) FROM date_dim d JOIN web_sales ON ws_sold_date_sk BETWEEN d.d_date_sk - 27 AND d.d_date_sk WHERE d.d_year = 2000 GROUP BY 1 ORDER BY 1;

-- array_ops
SELECT count(*), sum(a[1]) FROM (SELECT ws_bill_customer_sk, array_agg(DISTINCT ws_promo_sk ORDER BY ws_promo_sk) a FROM web_sales WHERE ws_promo_sk IS NOT NULL GROUP BY 1) t WHERE 7 = ANY (a);

-- unpivot
SELECT kind, ss_store_sk, sum(amount), count(*) FROM store_sales CROSS JOIN LATERAL (VALUES ('tax', ss_ext_tax), ('coupon', ss_coupon_amt), ('paid', ss_net_paid), ('profit', ss_net_profit)) v(kind, amount) WHERE ss_store_sk IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- wide_top
SELECT c_email_address, i_item_desc, ca_city, ss_net_paid, ss_ticket_number, ss_item_sk FROM store_sales JOIN item ON i_item_sk = ss_item_sk LEFT JOIN customer ON c_customer_sk = ss_customer_sk LEFT JOIN customer_address ON ca_address_sk = ss_addr_sk WHERE ss_net_paid IS NOT NULL ORDER BY ss_net_paid DESC, ss_ticket_number, ss_item_sk LIMIT 50;

-- bucket_join
SELECT ib_income_band_sk, count(*), sum(ss_quantity) FROM store_sales JOIN income_band ON ss_net_paid * 10 BETWEEN ib_lower_bound AND ib_upper_bound GROUP BY 1 ORDER BY 1;

-- except_all
SELECT count(*) FROM (SELECT cs_order_number, cs_item_sk, cs_quantity FROM catalog_sales EXCEPT ALL SELECT cr_order_number, cr_item_sk, cr_return_quantity FROM catalog_returns) t;

-- rank_in_dim
SELECT count(*), sum(t) FROM (SELECT ca_state, i_product_name, sum(ss_net_paid) t, rank() OVER (PARTITION BY ca_state ORDER BY sum(ss_net_paid) DESC NULLS LAST) r FROM store_sales JOIN item ON i_item_sk = ss_item_sk JOIN customer_address ON ca_address_sk = ss_addr_sk GROUP BY 1, 2) x WHERE r <= 5;

-- unnest_cols
SELECT k, sum(v) FROM (SELECT unnest(ARRAY['tax','ship','paid']) k, unnest(ARRAY[ws_ext_tax, ws_ext_ship_cost, ws_net_paid]) v FROM web_sales) t GROUP BY 1 ORDER BY 1;

-- lateral_union
SELECT k, sum(v) FROM web_sales, LATERAL (SELECT 'debit' k, ws_net_paid v UNION ALL SELECT 'credit', -ws_net_paid UNION ALL SELECT 'tax', ws_ext_tax) t GROUP BY 1 ORDER BY 1;

-- cross_case
SELECT ws_web_site_sk, k, sum(CASE k WHEN 1 THEN ws_net_paid WHEN 2 THEN ws_ext_tax ELSE ws_coupon_amt END) FROM web_sales CROSS JOIN (VALUES (1), (2), (3)) v(k) GROUP BY 1, 2 ORDER BY 1, 2;

-- periods
SELECT p.name, i_category, sum(ss_net_paid) FROM store_sales JOIN item ON i_item_sk = ss_item_sk JOIN (VALUES ('mtd', 2452000, 2452030), ('qtd', 2451940, 2452030), ('ytd', 2451700, 2452030), ('all', 2450000, 2452030)) p(name, a, b) ON ss_sold_date_sk BETWEEN a AND b GROUP BY 1, 2 ORDER BY 1, 2;

-- explode_days
SELECT d, count(*) FROM (SELECT unnest(generate_series) d FROM (SELECT ARRAY[ws_sold_date_sk, ws_ship_date_sk] generate_series FROM web_sales) a) t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;

-- dim_funcs
SELECT upper(trim(ca_city)), split_part(c_email_address, '@', 2) LIKE '%.edu', sum(ss_net_paid) FILTER (WHERE lower(i_item_desc) LIKE '%school%'), count(*) FILTER (WHERE length(i_product_name) > 15) FROM store_sales JOIN customer ON c_customer_sk = ss_customer_sk JOIN customer_address ON ca_address_sk = ss_addr_sk JOIN item ON i_item_sk = ss_item_sk GROUP BY 1, 2 ORDER BY 1, 2;

-- age_band
SELECT (d_year - c_birth_year) / 10 IS NULL, CASE WHEN extract(dow from d_date) IN (0, 6) THEN 'weekend' ELSE 'weekday' END, date_trunc('quarter', d_date)::date, count(DISTINCT ss_ticket_number), avg(ss_net_paid) FROM store_sales JOIN customer ON c_customer_sk = ss_customer_sk JOIN date_dim ON d_date_sk = ss_sold_date_sk GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- multi_distinct
SELECT ss_store_sk, count(DISTINCT ss_customer_sk), count(DISTINCT ss_item_sk), count(DISTINCT ss_ticket_number), count(DISTINCT ss_sold_date_sk), sum(ss_net_paid) FROM store_sales GROUP BY 1 ORDER BY 1;

-- distinct_pair
SELECT i_category, count(DISTINCT (ss_customer_sk, ss_sold_date_sk)) FROM store_sales JOIN item ON i_item_sk = ss_item_sk WHERE ss_customer_sk IS NOT NULL AND ss_sold_date_sk IS NOT NULL GROUP BY 1 ORDER BY 1;

-- distinct_text
SELECT d_year, count(DISTINCT c_email_address), count(DISTINCT i_item_id) FROM store_sales JOIN customer ON c_customer_sk = ss_customer_sk JOIN date_dim ON d_date_sk = ss_sold_date_sk JOIN item ON i_item_sk = ss_item_sk GROUP BY 1 ORDER BY 1;

-- select_distinct_join
SELECT count(*) FROM (SELECT DISTINCT c_customer_id, c_email_address, i_category FROM customer JOIN store_sales ON c_customer_sk = ss_customer_sk JOIN item ON i_item_sk = ss_item_sk) t;

-- distinct_fanout
SELECT count(*) FROM (SELECT DISTINCT c_customer_sk, c_last_name FROM customer JOIN web_sales ON c_customer_sk = ws_bill_customer_sk JOIN catalog_sales ON cs_bill_customer_sk = c_customer_sk WHERE ws_quantity > 30 AND cs_quantity > 30) t;

-- max_fanout
SELECT c_birth_month, max(ws_net_paid), max(cs_net_paid), count(DISTINCT c_customer_sk) FROM customer JOIN web_sales ON c_customer_sk = ws_bill_customer_sk LEFT JOIN catalog_sales ON cs_bill_customer_sk = c_customer_sk GROUP BY 1 ORDER BY 1;

-- left_is_null
SELECT count(*), sum(ss_net_paid) FROM store_sales LEFT JOIN store_returns ON sr_ticket_number = ss_ticket_number AND sr_item_sk = ss_item_sk WHERE sr_ticket_number IS NULL;

-- not_in
SELECT count(*) FROM catalog_sales WHERE cs_bill_customer_sk NOT IN (SELECT ws_bill_customer_sk FROM web_sales WHERE ws_bill_customer_sk IS NOT NULL AND ws_quantity > 90);

-- exists_or
SELECT count(*) FROM customer WHERE EXISTS (SELECT 1 FROM store_sales WHERE ss_customer_sk = c_customer_sk AND ss_net_paid > 10000) OR EXISTS (SELECT 1 FROM web_sales WHERE ws_bill_customer_sk = c_customer_sk AND ws_net_paid > 10000) OR NOT EXISTS (SELECT 1 FROM catalog_sales WHERE cs_bill_customer_sk = c_customer_sk);

-- join_back_max
SELECT count(*), sum(s.ss_net_paid) FROM store_sales s JOIN (SELECT ss_customer_sk c, max(ss_sold_date_sk) d FROM store_sales GROUP BY 1) m ON m.c = s.ss_customer_sk AND m.d = s.ss_sold_date_sk;

-- prior_count
SELECT n, count(*) FROM (SELECT (SELECT count(*) FROM web_returns WHERE wr_refunded_customer_sk = ws_bill_customer_sk AND wr_returned_date_sk < ws_sold_date_sk) n FROM web_sales) t GROUP BY 1 ORDER BY 1;

-- asof_price
SELECT count(*), sum(q) FROM (SELECT (SELECT inv_quantity_on_hand FROM inventory WHERE inv_item_sk = wr_item_sk AND inv_warehouse_sk = 1 AND inv_date_sk <= wr_returned_date_sk ORDER BY inv_date_sk DESC LIMIT 1) q FROM web_returns) t;

-- scd2
SELECT b.i_category, count(*), sum(ss_net_paid) FROM store_sales JOIN date_dim ON d_date_sk = ss_sold_date_sk JOIN item a ON a.i_item_sk = ss_item_sk JOIN item b ON b.i_item_id = a.i_item_id AND d_date >= b.i_rec_start_date AND d_date <= coalesce(b.i_rec_end_date, date '9999-12-31') GROUP BY 1 ORDER BY 1;

-- coalesce_join
SELECT ca_state, count(*) FROM catalog_sales JOIN customer_address ON ca_address_sk = coalesce(cs_ship_addr_sk, cs_bill_addr_sk) GROUP BY 1 ORDER BY 1;

-- text_join
SELECT count(*), sum(ws_net_paid) FROM web_sales JOIN web_returns ON 'O-' || ws_order_number::text || '/' || ws_item_sk::text = 'O-' || wr_order_number::text || '/' || wr_item_sk::text;

-- abs_match
SELECT count(*) FROM catalog_returns JOIN catalog_sales ON cs_bill_customer_sk = cr_refunded_customer_sk AND abs(cs_net_paid - cr_return_amount) <= 1.00 AND abs(cs_sold_date_sk - cr_returned_date_sk) <= 200;

-- many_windows
SELECT count(*), sum(a), sum(b), sum(c), sum(d) FROM (SELECT rank() OVER (PARTITION BY ws_item_sk ORDER BY ws_net_paid DESC) a, dense_rank() OVER (PARTITION BY ws_bill_customer_sk ORDER BY ws_sold_date_sk) b, sum(ws_quantity) OVER (PARTITION BY ws_order_number) c, count(*) OVER (PARTITION BY ws_web_site_sk, ws_sold_date_sk) d FROM web_sales) t;

-- allocate
SELECT count(*), sum(x) FROM (SELECT round(cs_ext_ship_cost * cs_net_paid / nullif(sum(cs_net_paid) OVER (PARTITION BY cs_order_number), 0), 0) > 100 IS TRUE AS y, cs_quantity x FROM catalog_sales) t WHERE y;

-- fill_forward
SELECT count(*), sum(f) FROM (SELECT max(q) OVER (PARTITION BY i, w, g) f FROM (SELECT inv_item_sk i, inv_warehouse_sk w, inv_quantity_on_hand q, count(inv_quantity_on_hand) OVER (PARTITION BY inv_item_sk, inv_warehouse_sk ORDER BY inv_date_sk) g FROM inventory WHERE inv_warehouse_sk = 3) a) b;

-- global_rank
SELECT d, min(p), max(p) FROM (SELECT ntile(10) OVER (ORDER BY cs_net_paid) d, cs_net_paid p FROM catalog_sales WHERE cs_net_paid IS NOT NULL) t GROUP BY 1 ORDER BY 1;

-- pct_rank
SELECT count(*) FROM (SELECT percent_rank() OVER (PARTITION BY cs_call_center_sk ORDER BY cs_net_profit) r FROM catalog_sales) t WHERE r > 0.99;

-- above_pct
WITH p AS (SELECT ss_store_sk s, percentile_cont(0.95) WITHIN GROUP (ORDER BY ss_quantity) v FROM store_sales GROUP BY 1) SELECT s, count(*) FROM store_sales JOIN p ON s = ss_store_sk WHERE ss_quantity > v GROUP BY 1 ORDER BY 1;

-- first_by_array
SELECT count(*), sum(f) FROM (SELECT (array_agg(cs_net_paid ORDER BY cs_order_number DESC, cs_item_sk))[1] f, min(cs_sold_date_sk) FROM catalog_sales GROUP BY cs_bill_customer_sk) t;

-- str_distinct
SELECT count(DISTINCT s) FROM (SELECT string_agg(DISTINCT i_category, ',' ORDER BY i_category) s, sum(ss_net_paid), count(*) FROM store_sales JOIN item ON i_item_sk = ss_item_sk GROUP BY ss_customer_sk) t;

-- str_few
SELECT s_store_name, string_agg(DISTINCT i_category, ',' ORDER BY i_category), sum(ss_net_paid) FROM store_sales JOIN item ON i_item_sk = ss_item_sk JOIN store ON s_store_sk = ss_store_sk GROUP BY 1 ORDER BY 1;

-- rollup_big
SELECT count(*), sum(t) FROM (SELECT sum(ss_net_paid) t FROM store_sales JOIN customer_address ON ca_address_sk = ss_addr_sk JOIN item ON i_item_sk = ss_item_sk GROUP BY GROUPING SETS ((ca_state, ca_city), (i_category, i_brand), (ss_sold_date_sk), (ss_promo_sk), ())) t;

-- dq_union
SELECT 'a', count(*) FROM store_sales WHERE ss_net_paid < 0 UNION ALL SELECT 'b', count(*) FROM store_sales WHERE ss_net_paid > ss_ext_list_price UNION ALL SELECT 'c', count(*) FROM store_sales WHERE ss_customer_sk IS NULL UNION ALL SELECT 'd', count(*) FROM store_sales WHERE ss_net_paid + ss_ext_tax <> ss_net_paid_inc_tax UNION ALL SELECT 'e', count(*) FROM store_sales LEFT JOIN customer ON c_customer_sk = ss_customer_sk WHERE c_customer_sk IS NULL ORDER BY 1;

-- histogram
SELECT floor(ss_net_paid / 250)::int, floor(ln(ss_quantity + 1))::int, count(*) FROM store_sales GROUP BY 1, 2 ORDER BY 1, 2;

-- weighted
SELECT ss_store_sk, round(sum(ss_sales_price * ss_quantity) / sum(ss_quantity), 2), round(sum(ss_net_paid * 0.0825), 2), round(avg(ss_quantity::numeric * 1.5), 2), sum(ss_net_paid::numeric * 2) FROM store_sales GROUP BY 1 ORDER BY 1;

-- month_text
SELECT substr(d_date::text, 1, 7), i_category || ' / ' || i_class, count(*), sum(ss_net_paid), count(DISTINCT ss_store_sk) FROM store_sales JOIN date_dim ON d_date_sk = ss_sold_date_sk JOIN item ON i_item_sk = ss_item_sk GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2 LIMIT 10;

-- cte_thrice
WITH f AS (SELECT ss_customer_sk c, ss_item_sk i, ss_store_sk s, d_year y, i_category k, ss_net_paid p FROM store_sales JOIN date_dim ON d_date_sk = ss_sold_date_sk JOIN item ON i_item_sk = ss_item_sk), a AS (SELECT k, y, sum(p) p FROM f GROUP BY 1, 2), b AS (SELECT y, sum(p) p FROM f GROUP BY 1), c AS (SELECT k, count(DISTINCT c) n FROM f GROUP BY 1) SELECT a.k, a.y, a.p, b.p, n FROM a JOIN b USING (y) JOIN c USING (k) ORDER BY 1, 2;

-- recursive
WITH RECURSIVE r(c, depth) AS (SELECT c_customer_sk, 0 FROM customer WHERE c_customer_sk < 4 UNION ALL SELECT c_customer_sk, depth + 1 FROM customer JOIN r ON c_customer_sk >> 2 = c) SELECT depth, count(*), sum(ss_net_paid) FROM r JOIN store_sales ON ss_customer_sk = c GROUP BY 1 ORDER BY 1;

-- self_next
WITH n AS (SELECT ws_bill_customer_sk c, ws_net_paid p, row_number() OVER (PARTITION BY ws_bill_customer_sk ORDER BY ws_order_number, ws_item_sk) r FROM web_sales) SELECT count(*), sum(b.p - a.p) FROM n a JOIN n b ON a.c = b.c AND b.r = a.r + 1;

-- offset_page
SELECT cs_order_number, cs_item_sk, cs_net_paid, c_last_name FROM catalog_sales JOIN customer ON c_customer_sk = cs_bill_customer_sk ORDER BY c_last_name, cs_order_number, cs_item_sk LIMIT 20 OFFSET 200000;

-- regex_fact
SELECT regexp_replace(c_email_address, '^.*\.', ''), count(DISTINCT ss_store_sk), count(*) FROM store_sales JOIN customer ON c_customer_sk = ss_customer_sk GROUP BY 1 ORDER BY 1;

-- and_having_in
SELECT count(*), sum(t) FROM (SELECT ss_customer_sk, sum(ss_net_paid) t FROM store_sales GROUP BY 1 HAVING sum(ss_net_paid) > (SELECT 2 * avg(x) FROM (SELECT sum(ss_net_paid) x FROM store_sales GROUP BY ss_customer_sk) y)) z;

-- top_then_detail
SELECT ss_customer_sk, ss_store_sk, sum(ss_net_paid) FROM store_sales WHERE ss_customer_sk IN (SELECT ss_customer_sk FROM store_sales WHERE ss_customer_sk IS NOT NULL GROUP BY 1 ORDER BY sum(ss_net_paid) DESC NULLS LAST LIMIT 10) GROUP BY 1, 2 ORDER BY 1, 2;

-- wide_group
SELECT count(*), sum(t) FROM (SELECT c_customer_sk, c_first_name, c_last_name, c_email_address, ca_city, ca_street_name, count(*), sum(ss_net_paid) t, count(DISTINCT ss_store_sk), max(d_date) FROM store_sales JOIN customer ON c_customer_sk = ss_customer_sk JOIN customer_address ON ca_address_sk = c_current_addr_sk JOIN date_dim ON d_date_sk = ss_sold_date_sk GROUP BY 1, 2, 3, 4, 5, 6) t;

-- max_desc
SELECT count(*), max(a), max(b) FROM (SELECT ss_customer_sk, max(c_email_address) a, min(i_product_name) b, sum(ss_net_paid) s FROM store_sales JOIN customer ON c_customer_sk = ss_customer_sk JOIN item ON i_item_sk = ss_item_sk GROUP BY 1) t;

-- left_agg_dims
SELECT c_birth_country, count(*), sum(coalesce(s.p, 0) + coalesce(c.p, 0) - coalesce(r.p, 0)) FROM customer LEFT JOIN (SELECT ss_customer_sk k, sum(ss_net_paid) p FROM store_sales GROUP BY 1) s ON s.k = c_customer_sk LEFT JOIN (SELECT cs_bill_customer_sk k, sum(cs_net_paid) p FROM catalog_sales GROUP BY 1) c ON c.k = c_customer_sk LEFT JOIN (SELECT sr_customer_sk k, sum(sr_return_amt) p FROM store_returns GROUP BY 1) r ON r.k = c_customer_sk WHERE c_birth_year = 1970 GROUP BY 1 ORDER BY 1;

-- window_then_filter
SELECT count(*), sum(r) FROM (SELECT ss_customer_sk c, ss_sold_date_sk d, sum(ss_net_paid) OVER (PARTITION BY ss_customer_sk ORDER BY ss_sold_date_sk) r FROM store_sales) t JOIN customer ON c_customer_sk = c WHERE c_birth_year = 1970 AND d > 2452000;

-- lag_wide
SELECT count(*), max(i_item_desc), max(c_email_address) FROM (SELECT i_item_desc, c_email_address, ws_net_paid p, lag(ws_net_paid) OVER (PARTITION BY ws_bill_customer_sk ORDER BY ws_order_number, ws_item_sk) q FROM web_sales JOIN item ON i_item_sk = ws_item_sk JOIN customer ON c_customer_sk = ws_bill_customer_sk) t WHERE p > 100 * q;

-- window_by_name
SELECT count(*), sum(p) FROM (SELECT cs_net_paid p, row_number() OVER (PARTITION BY c_email_address, i_category ORDER BY cs_order_number, cs_item_sk) r FROM catalog_sales JOIN item ON i_item_sk = cs_item_sk JOIN customer ON c_customer_sk = cs_bill_customer_sk) t WHERE r = 2;

-- count_over
SELECT ws_order_number, ws_item_sk, count(*) OVER (), sum(ws_net_paid) OVER () FROM web_sales JOIN item ON i_item_sk = ws_item_sk WHERE i_current_price > 1 ORDER BY 1, 2 LIMIT 20;

-- union_recon
SELECT count(*), sum(a - b) FROM (SELECT o, i, sum(a) a, sum(b) b FROM (SELECT cs_order_number o, cs_item_sk i, cs_quantity a, 0 b FROM catalog_sales UNION ALL SELECT cr_order_number, cr_item_sk, 0, cr_return_quantity FROM catalog_returns) u GROUP BY 1, 2 HAVING sum(a) <> sum(b)) t;

-- full_rows
SELECT cs_order_number IS NULL, cr_order_number IS NULL, count(*), sum(abs(coalesce(cs_net_paid, 0) - coalesce(cr_return_amount, 0))) FROM catalog_sales FULL JOIN catalog_returns ON cs_order_number = cr_order_number AND cs_item_sk = cr_item_sk GROUP BY 1, 2 ORDER BY 1, 2;

-- nth_match
WITH a AS (SELECT cs_bill_customer_sk c, cs_quantity q, row_number() OVER (PARTITION BY cs_bill_customer_sk, cs_quantity ORDER BY cs_order_number, cs_item_sk) n FROM catalog_sales), b AS (SELECT ws_bill_customer_sk c, ws_quantity q, row_number() OVER (PARTITION BY ws_bill_customer_sk, ws_quantity ORDER BY ws_order_number, ws_item_sk) n FROM web_sales) SELECT count(*), count(b.c) FROM a LEFT JOIN b ON a.c = b.c AND a.q = b.q AND a.n = b.n;

-- dup_pairs
SELECT count(*) FROM web_sales a JOIN web_sales b ON a.ws_bill_customer_sk = b.ws_bill_customer_sk AND a.ws_quantity = b.ws_quantity AND a.ws_order_number < b.ws_order_number AND b.ws_sold_date_sk - a.ws_sold_date_sk BETWEEN 0 AND 7;

-- exists_other
SELECT count(*) FROM catalog_sales a WHERE EXISTS (SELECT 1 FROM catalog_sales b WHERE b.cs_order_number = a.cs_order_number AND b.cs_warehouse_sk <> a.cs_warehouse_sk) AND NOT EXISTS (SELECT 1 FROM catalog_returns WHERE cr_order_number = a.cs_order_number AND cr_item_sk <> a.cs_item_sk);

-- case_many
SELECT CASE WHEN ss_net_paid < 10 THEN 'a' WHEN ss_net_paid < 100 THEN 'b' WHEN ss_net_paid < 1000 AND ss_quantity > 50 THEN 'c' WHEN ss_coupon_amt > 0 THEN 'd' ELSE 'e' END, count(*), sum(greatest(ss_net_profit, 0)), sum(least(ss_coupon_amt, 100)), sum(abs(ss_net_profit)), bool_or(ss_quantity = 100), min(ss_net_paid), max(ss_net_paid) FROM store_sales GROUP BY 1 ORDER BY 1;

-- float_math
SELECT ss_store_sk, avg(power(ss_quantity, 2)), sum(ss_net_paid::float8 * exp(-ss_quantity / 30.0::float8)), stddev(ss_quantity::float8), avg(sqrt(ss_quantity)) FROM store_sales GROUP BY 1 ORDER BY 1;

-- int_ratio
SELECT cs_warehouse_sk, round(avg((cs_ship_date_sk - cs_sold_date_sk) / 7.0), 3), round(100.0 * sum(CASE WHEN cs_ship_date_sk - cs_sold_date_sk > 30 THEN 1 ELSE 0 END) / count(*), 2), round(avg(CASE WHEN cs_coupon_amt > 0 THEN 1.0 ELSE 0 END), 4) FROM catalog_sales GROUP BY 1 ORDER BY 1;

-- intervals
SELECT sm_type, max(d2.d_date::timestamp - d1.d_date::timestamp)::text IS NULL, round(avg(extract(epoch from d2.d_date::timestamp - d1.d_date::timestamp) / 3600), 1) FROM catalog_sales JOIN date_dim d1 ON d1.d_date_sk = cs_sold_date_sk JOIN date_dim d2 ON d2.d_date_sk = cs_ship_date_sk JOIN ship_mode ON sm_ship_mode_sk = cs_ship_mode_sk GROUP BY 1 ORDER BY 1;

-- median_each
SELECT count(*), sum(m) FROM (SELECT ss_customer_sk, percentile_cont(0.5) WITHIN GROUP (ORDER BY ss_quantity::float8) m, percentile_cont(0.9) WITHIN GROUP (ORDER BY ss_net_paid::float8) n, count(*) c FROM store_sales GROUP BY 1) t WHERE n > 0 AND c > 1;

-- working_days
SELECT n, count(*) FROM (SELECT (SELECT count(*) FROM date_dim WHERE d_date_sk BETWEEN ws_sold_date_sk AND ws_ship_date_sk AND d_dow BETWEEN 1 AND 5) n FROM web_sales) t GROUP BY 1 ORDER BY 1;

-- cum_join
SELECT d_month_seq, count(*), sum(ws_net_paid) FROM (SELECT DISTINCT d_month_seq, d_first_dom FROM date_dim WHERE d_year = 2001) m JOIN web_sales ON ws_sold_date_sk < d_first_dom GROUP BY 1 ORDER BY 1;

-- churn
WITH a AS (SELECT DISTINCT ss_customer_sk c, d_month_seq m FROM store_sales JOIN date_dim ON d_date_sk = ss_sold_date_sk) SELECT a.m, count(*), count(b.c), count(p.c) FROM a LEFT JOIN a b ON b.c = a.c AND b.m = a.m + 1 LEFT JOIN a p ON p.c = a.c AND p.m = a.m - 12 GROUP BY 1 ORDER BY 1;

-- profile_cols
SELECT count(*), count(DISTINCT ws_item_sk), count(DISTINCT ws_net_paid), count(DISTINCT ws_bill_customer_sk), count(DISTINCT ws_sold_time_sk), count(DISTINCT ws_sales_price), count(ws_promo_sk), min(ws_net_paid), max(ws_net_paid) FROM web_sales;

-- distinct_window
SELECT count(*), sum(n) FROM (SELECT DISTINCT ss_customer_sk, count(*) OVER (PARTITION BY ss_customer_sk) n, sum(ss_net_paid) OVER (PARTITION BY ss_customer_sk) p FROM store_sales) t;

-- max_over_filter
SELECT count(*), sum(q) FROM (SELECT inv_quantity_on_hand q, inv_date_sk d, max(inv_date_sk) OVER (PARTITION BY inv_item_sk, inv_warehouse_sk) m FROM inventory) t WHERE d = m;

-- group_then_rank
SELECT count(*), sum(p) FROM (SELECT ss_customer_sk, i_category, sum(ss_net_paid) p, row_number() OVER (PARTITION BY ss_customer_sk ORDER BY sum(ss_net_paid) DESC NULLS LAST, i_category) r FROM store_sales JOIN item ON i_item_sk = ss_item_sk GROUP BY 1, 2) t WHERE r = 1;

-- or_filters
SELECT count(*), sum(ss_net_paid) FROM store_sales LEFT JOIN item ON i_item_sk = ss_item_sk LEFT JOIN customer_address ON ca_address_sk = ss_addr_sk LEFT JOIN promotion ON p_promo_sk = ss_promo_sk WHERE coalesce(i_category, 'x') = 'Books' AND (ca_state IN ('TX', 'GA') OR ca_state IS NULL) AND coalesce(p_channel_tv, 'N') <> 'Y';

-- like_join
SELECT k, count(*), sum(ws_net_paid) FROM web_sales JOIN item ON i_item_sk = ws_item_sk JOIN (VALUES ('school'), ('water'), ('police'), ('music')) w(k) ON i_item_desc LIKE '%' || k || '%' GROUP BY 1 ORDER BY 1;

-- split_tags
SELECT w, count(*), sum(ws_quantity) FROM web_sales JOIN item ON i_item_sk = ws_item_sk, unnest(string_to_array(i_item_desc, ' ')) u(w) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- union_dims_first
SELECT i_brand, d_year, sum(p) FROM (SELECT i_brand, d_year, ss_net_paid p FROM store_sales JOIN item ON i_item_sk = ss_item_sk JOIN date_dim ON d_date_sk = ss_sold_date_sk UNION ALL SELECT i_brand, d_year, -sr_return_amt FROM store_returns JOIN item ON i_item_sk = sr_item_sk JOIN date_dim ON d_date_sk = sr_returned_date_sk) t GROUP BY 1, 2 ORDER BY 3 DESC NULLS LAST LIMIT 5;

-- union_names
SELECT c_email_address, sum(p) FROM (SELECT c_email_address, ss_net_paid p FROM store_sales JOIN customer ON c_customer_sk = ss_customer_sk UNION ALL SELECT c_email_address, cs_net_paid FROM catalog_sales JOIN customer ON c_customer_sk = cs_bill_customer_sk) t GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 5;

-- union_then_dim
SELECT c_email_address, ca_city, sum(p) FROM (SELECT ss_customer_sk c, ss_net_paid p FROM store_sales UNION ALL SELECT cs_bill_customer_sk, cs_net_paid FROM catalog_sales) t JOIN customer ON c_customer_sk = c JOIN customer_address ON ca_address_sk = c_current_addr_sk GROUP BY 1, 2 ORDER BY 3 DESC NULLS LAST LIMIT 5;
