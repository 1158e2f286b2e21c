-- let integers: 0::int2 ; (-32768)::int2 ; 7 ; -1 ; 2147483647 ; (-2147483648)::int4 ; 9223372036854775807 ; (-9223372036854775808)::int8
-- let numerics: 0.00 ; 1.50 ; -7 ; 0.000123 ; 99999.9999 ; 12345678901234567890123456789012345678901234.5 ; 9999999999999999999999999999999999999 ; 'NaN'::numeric ; '-Infinity'::numeric
-- let floats: 0::float8 ; 1.5::float4 ; -2.5::float8 ; 1e308::float8 ; 3e38::float4 ; 1e-300::float8 ; 'NaN'::float8 ; 'Infinity'::float4
-- let arithmetic: + ; - ; * ; / ; %
-- let types: int2 ; int4 ; int8 ; float4 ; float8 ; numeric ; numeric(5,2) ; numeric(3,-1) ; text ; bool ; oid
-- let typed: 3::int2 ; 3 ; 3::int8 ; 3.0 ; 3::float4 ; 3::float8 ; '3' ; NULL
SELECT ${integers} ${arithmetic} ${integers};
SELECT ${numerics} ${arithmetic} ${numerics};
SELECT ${floats} ${arithmetic} ${floats};
SELECT ${typed} ${arithmetic} ${typed};
SELECT ${typed} ^ ${typed};
SELECT ${typed} = ${typed}, 1 < 2;
SELECT coalesce(${typed}, ${typed});
SELECT nullif(${typed}, ${typed});
SELECT greatest(${typed}, ${typed});
SELECT ${numerics} < ${numerics};
SELECT ${floats} >= ${floats};
SELECT (${integers})::${types};
SELECT (${numerics})::${types};
SELECT (${floats})::${types};

-- let inputs: '' ; ' 12 ' ; '+5' ; '+-5' ; '-0' ; '1.' ; '.5' ; '.' ; '1e3' ; '1e' ; '1.5e-2' ; '1e400' ; '1e-400' ; '1e-320' ; '32768' ; '9223372036854775808' ; '999.995' ; 'nan' ; '-inf' ; 'infinity' ; '1 2' ; '1,000' ; 'yes' ; 'of' ; 'o' ; 'TRUE' ; '1e200000' ; '1e-20000'
SELECT ${inputs}::${types};
-- let printed: 1e14 ; 1e15 ; 123456 ; 1234567 ; 0.0001 ; 0.00001 ; 0.1 ; 123456789.125 ; 1.17549e-38
SELECT ${printed}::float4, 0;
SELECT ${printed}::float8, 0;
-- let binary_numerics: 0 ; 0.000 ; 1 ; -10000 ; 12345.678 ; 0.00001 ; 1e30 ; 123456789012345678901234567890123456789012.34 ; 'NaN'
-- binary
SELECT (${binary_numerics})::numeric, 1::int2, -2, 3::int8, 1.5::float4, -1.5::float8, true, 7::oid;

-- let unary: abs ; sign ; ceil ; floor ; round ; trunc ; sqrt ; ln ; log ; exp ; - ; @
SELECT ${unary}(${numerics});
SELECT ${unary}(${floats});
SELECT ${unary}(${integers});
-- let positives: 0.5 ; 1.0 ; 1.000001 ; 2.0 ; 9.99 ; 10.0 ; 123.456 ; 0.00042 ; 2500.0 ; 1.05
-- let inexact: sqrt ; ln ; log ; exp
SELECT ${inexact}(${positives});
SELECT log(${positives}, ${positives});
-- let exponents: 0 ; 1 ; 2 ; -3 ; 17 ; 0.5 ; -1.25 ; 30.0 ; (1.0 / 12)
SELECT power(${positives}, ${exponents});
-- let bases: 0.0 ; -2.0 ; 'NaN'::numeric ; 'Infinity'::numeric ; 0::float8 ; -8::float8
SELECT power(${bases}, ${exponents});
-- let scales: 0 ; 2 ; -1 ; -50 ; 40
SELECT round(${numerics}, ${scales});
SELECT trunc(${numerics}, ${scales});
SELECT div(${numerics}, ${numerics});
SELECT scale(n), min_scale(n), trim_scale(n) FROM (SELECT (${numerics})::numeric) AS t(n);
SELECT round(2.5), round(-2.5), round(2.5::float8), 2.5::int, 2.5::float8::int, (-3.5)::float4::int;
SELECT gcd(${integers}, 12), lcm(4, 6), lcm(0, 0);
-- let dividends: 0 ; 0.00 ; -12 ; 7.50 ; 0.125 ; 6e50 ; 'NaN' ; '-Infinity' ; NULL
-- let divisors: 0 ; 18 ; -0.3 ; 4.5e45 ; 'Infinity'
SELECT gcd(a, b), lcm(a, b) FROM (SELECT (${dividends})::numeric, (${divisors})::numeric) AS t(a, b);
SELECT gcd(4, 6.0), pg_typeof(gcd(4, '6')), pg_typeof(lcm(4::int2, 6::int8));
SELECT lcm(9e131071, 7e131071);
-- let bitwise: & ; | ; # ; << ; >>
SELECT ${integers} ${bitwise} 3, ~5;
-- let trigonometry: sin ; cos ; tan ; asin ; acos ; atan ; sinh ; cosh ; tanh ; cbrt ; degrees ; radians
SELECT ${trigonometry}(${floats});
SELECT pi(), atan2(1, 2), |/ 16, ||/ 27;
SELECT width_bucket(${positives}, 1, 10, 3), width_bucket(2.5::float8, 10, 0, 4);
SELECT width_bucket(1, 2, 2, 3);
SELECT random() BETWEEN 0 AND 1, gen_random_uuid()::text ~ '^[0-9a-f]{8}-[0-9a-f]{4}-4';
SELECT 1::numeric(0);
-- let scale_modifier: '1' ; 'x' ; x ; 1.5 ; NULL ; true ; 1 + 1 ; a.b
SELECT 1.55::numeric(6, ${scale_modifier});
SELECT rank(1);
SELECT rank(1) OVER ();
SELECT 1::numeric(1001);
SELECT 1::int4(3);

-- let amounts: 0 ; 0.5 ; -0.004 ; 12 ; -12.345 ; 1234567.891 ; 485::int8 ; 2.675::float8
-- let number_formats: '999' ; '0000' ; '990.00' ; '999.99' ; 'FM999.99' ; 'FM990.90' ; '9,999,999.99' ; 'FM9G999G990D00' ; 'S999.9' ; '999.9S' ; '999MI' ; 'FM999MI' ; 'SG999' ; '999PR' ; 'FM999PR' ; 'L999.99' ; '"Total: "999' ; '$999.99' ; '.99' ; '99099' ; 'FM000'
SELECT to_char(${amounts}, ${number_formats});
SELECT to_number('12,454.8-', '99G999D9S'), to_number('$1,234.56', 'L9,999.99'), to_number('-12.345', '99.99'), to_number('<5>', '9PR'), to_number('0042', '9999');
SELECT to_number('abc', '999');
-- expect: 0A000
SELECT to_char(5, 'RN');
