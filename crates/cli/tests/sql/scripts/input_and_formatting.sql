-- Corners of reading and writing values. Results are cast to text so that every digit is compared.
SET timezone = 'Asia/Tokyo';

-- An abbreviation means what it meant at the time.
SELECT timestamptz '2013-02-03 09:00 MSK', timestamptz '2016-02-03 09:00 MSK', timestamptz '1975-02-03 09:00 SGT';
SELECT timestamptz '2013-02-03 09:00+00' AT TIME ZONE 'MSK', timestamp '2013-02-03 09:00' AT TIME ZONE 'msk';
SELECT make_timestamptz(2021, 7, 1, 0, 0, 0, 'ABC5DEF');
SELECT make_timestamptz(2021, 7, 1, 0, 0, 0, '+17');
SET timezone = '-2.5';
SELECT timestamptz '2021-07-01 00:00+00', to_char(timestamptz '2021-07-01 00:00+00', 'TZ');
SET timezone = 'America/New_York';
SELECT nullif(timestamp '2025-03-09 02:30', timestamptz '2020-01-01');

-- Dates and times.
SELECT timestamptz '2021-05-06 allballs', timestamp 'epoch 03:00';
SELECT timestamp 'J2459000.25', timestamptz 'J2459000-03', timestamptz '20210506 070809-03';
SELECT timestamp 'Mar 4 05:06:07 123456';
SELECT date '2021-06-May';
SELECT time '10:00 Europe/Paris';
SELECT time '2021-05-06 10:00 Europe/Paris';
-- expect: 0A000
SELECT timestamp '294250-01-01';

-- Intervals.
SELECT interval '2.5 microseconds', interval '-1.5 us';
SELECT interval 'P0003-04-05T06:07:08', interval 'P00030405T060708', interval 'P2e1D';
-- PostgreSQL 15 cannot read the least interval as it prints it, so no view of that literal can be remade there.
SELECT '-9223372036854775808 us'::text::interval;
-- expect: true
SELECT (interval '-9223372036854775808 us')::text = '-2562047788:00:54.775808' AND interval '-9223372036854775808 us' = '-2562047788:00:54.775808';
SELECT interval '2:00 3 ms';
SELECT interval '2000000000 years';

-- Templates.
SELECT n, to_timestamp('2021-05-06 07:08:59.995551', 'YYYY-MM-DD HH24:MI:SS.FF' || n) FROM generate_series(1, 6) n;
SELECT to_timestamp('07.080.000900', 'SS.MS.US')::time;
SELECT to_timestamp('2021-05-06 07:08 45', 'YYYY-MM-DD HH24:MI TZM');
SELECT to_timestamp('2021 -05', 'YYYY TZH'), to_timestamp('2021-05', 'YYYY TZH');
SELECT to_date('2459000 3', 'J IW');
SELECT to_char(n * interval '1 year', 'RM|Q') FROM generate_series(-1, 2) n;
SELECT to_char(42, 'FM99.'), to_char(42, 'B999'), to_char(-0.5, 'S.99'), to_char(9.999, '9.9EEEE');
SELECT to_char(4.2, '99V9S'), to_char(420, '99 th');
SELECT to_char(42, 'PR99');
-- expect: 0A000
SELECT to_char(42, '99.MI');
SELECT to_number('3 4-', '9 9 S'), to_number('6 -', '9 S'), to_number('+6-', '9S');

-- "char" reads an octal escape.
SELECT '\103'::"char", '\000'::"char", '\104'::text::"char";
-- expect: 0A000
SELECT 'é'::"char";

-- Floats are shown by digits that are nearer to them than to a neighbour.
SELECT 1e23::float8::text, 3.355445e7::real::text, 2097152.25::real::text, 1e-4::float8::text, (-0.0::float8)::text;
SELECT cbrt(27::float8)::text, asinh(0.3::float8)::text, acosh(1.1::float8)::text, atanh(0.7::float8)::text;
SELECT 1.0000000596046447753906251::numeric::real::text;

-- Places that a numeric cannot hold are an error, and are never dropped silently.
SELECT length(round(2.5, 45)::text);
SELECT trunc(x, 39) FROM (VALUES (0.5), (1.5)) t (x);
SELECT 1e-45::float8::numeric;
SELECT round(x::numeric, 2), trunc(x::numeric), round(x::numeric, 22), round(x::real::numeric, 3) FROM (VALUES (exp(-80::float8)), (-6e-23), (1.005), (NULL)) t (x);
SELECT round(1e-45::float8::numeric, 4);
SELECT 1e-45::float8::numeric(10,2), round(2.5, 30)::text, to_char(1e30, repeat('9', 31) || '.' || repeat('9', 20));

-- Functions that exist for one type exist for its kin, or are refused as unsupported.
SELECT gcd(4.50, 6), lcm(4.50, 6), btrim('\x000100'::bytea, '\x00'), overlay('abc'::bytea placing 'Z' from 2);
SELECT '[1]'::json -> 0;
SELECT ARRAY[1] = ARRAY[1::bigint];
SELECT ARRAY[1] @> ARRAY[1::bigint];

-- A vector that is cast to an array still starts at subscript 0.
SELECT '4 7'::int2vector::int2[], '4 7'::int2vector::int[]::text, '4 7'::oidvector::oid[], ''::int2vector::int2[];
SELECT a, a[0], a[0:0], array_lower(a, 1), array_position(a, 7::int2), 7 = ANY (a), a @> '{4}', array_to_string(a, ','), pg_typeof(a) FROM (SELECT v::int2[] AS a FROM (VALUES ('4 7'::int2vector), ('9'), (NULL)) t (v)) s;
SELECT unnest(v::int2[]), generate_subscripts(v::int2[], 1) FROM (VALUES ('4 7'::int2vector), ('9')) t (v);
SELECT v::int2[] = '4 7'::int2vector::int2[], CASE WHEN v[0] = 4 THEN v::int2[] END, to_json(v::int2[]) FROM (VALUES ('4 7'::int2vector), ('9')) t (v);
SELECT indkey::int2[] = '{1}', indkey::int2[] || 1::int2 FROM pg_index WHERE indrelid = 0;
-- expect: 0A000
SELECT v::int2[] = '{4,7}' FROM (VALUES ('4 7'::int2vector), ('9')) t (v);
-- expect: 0A000
SELECT '4 7'::int2vector::int2[] || 1::int2;
-- expect: 0A000
SELECT '4 7'::int2vector || '{1}'::int2[];

-- Every abbreviation of a time zone, before and after most of those that changed did so.
SELECT z, (t || ' ' || z)::timestamptz, t::timestamptz AT TIME ZONE z FROM unnest('{eat,sast,wat,act,akdt,akst,bot,bra,brst,brt,cot,cdt,clst,cst,edt,egst,egt,est,fnt,fnst,gft,mdt,mst,ndt,nft,nst,pet,pdt,pmdt,pmst,pst,pyst,uyst,uyt,wgst,wgt,ddut,aft,almt,almst,amt,bdt,bnt,bort,btt,cct,hkt,ict,idt,irt,ist,jayt,jst,kdt,kgst,kst,mmt,myt,npt,pht,pkt,pkst,tjt,ulast,uzst,uzt,xjt,yekst,adt,ast,azost,azot,acsst,acdt,acst,acwst,aesst,aedt,aest,awsst,awst,cadt,cast,lhst,ligt,nzt,sadt,wadt,wast,wdt,gmt,uct,ut,utc,z,zulu,bst,bdst,cest,cet,cetdst,eest,eet,eetdst,fet,mest,mesz,met,metdst,mez,msd,wet,wetdst,cxt,mut,must,mvt,ret,sct,tft,chadt,chast,chut,fjst,fjt,galt,gamt,gilt,hst,mart,mht,mpt,nzdt,nzst,pgt,pont,pwt,taht,tot,trut,tvt,vut,wakt,wft,yapt,art,arst,clt,gyt,pyt,vet,davt,mawt,amst,anast,anat,azst,azt,gest,get,irkst,irkt,kgt,krast,krat,lkt,magst,magt,novst,novt,omsst,omst,petst,pett,sgt,tmt,ulat,vlast,vlat,yakst,yakt,yekt,fkst,fkt,lhdt,msk,volt,iot,ckt,easst,east,kost,lint,nut,tkt}'::text[]) z, (VALUES ('1995-07-01 12:00'), ('2012-01-15 12:00'), ('2021-07-01 12:00')) v (t);

-- Offsets as programs write them.
SELECT t::timestamptz FROM (VALUES ('2025-03-09 02:30:00+00'), ('2025-03-09T02:30:00.25-03:30'), ('0001-01-01 00:00:00+15:59'), ('2025-03-09T02:30:00Z'), ('2025-03-09 02:30:00'), ('2025-03-09')) v (t);
SELECT '2025-03-09 02:30:00+16'::timestamptz;
SELECT '2025-03-09 02:30:00-05:60'::timestamptz;
