-- let texts: '' ; 'abc' ; '  Hello, wORLD  ' ; 'żółć €𝄞' ; 'a''b\c' ; 'ab  '::char(4) ; 'Name'::name ; NULL
-- let counts: -2 ; 0 ; 1 ; 3 ; 20
-- let unary: length ; char_length ; octet_length ; bit_length ; lower ; upper ; initcap ; reverse ; btrim ; ltrim ; rtrim ; ascii ; md5 ; quote_ident ; quote_literal ; quote_nullable ; concat
SELECT ${unary}(${texts});
-- let with_count: left ; right ; substr ; lpad ; rpad ; repeat
SELECT ${with_count}(${texts}, ${counts});
SELECT substring('żółć €𝄞' FROM ${counts} FOR ${counts});
SELECT overlay('abcdef' PLACING 'XY' FROM ${counts} FOR ${counts});
SELECT split_part('a,b,,d', ',', ${counts}), split_part('abc', '', 1), split_part('', ',', 1);
SELECT lpad('x', ${counts}, 'żb'), rpad('x', 4, '');
-- let binary: strpos ; starts_with ; btrim ; concat_ws ; string_to_array
SELECT ${binary}(${texts}, ${texts});
-- let operators: || ; = ; <
SELECT ${texts} ${operators} ${texts};
-- let types: char ; char(3) ; char(6) ; bpchar ; varchar(2) ; varchar ; text ; name ; bytea
SELECT (${texts})::${types};
SELECT 'ab'::varchar = 'ab '::char(3), 'ab '::text = 'ab'::char(3), 'abc'::"char", 'r'::"char" = 'r';
SELECT trim(BOTH 'xż' FROM 'żxaxbż'), trim(LEADING FROM '  a '), trim(TRAILING 'a' FROM 'baa'), position('ó' IN 'żółć');
SELECT replace('aaa', 'aa', 'b'), replace('abc', '', 'x'), translate('żółć', 'żćł', 'zc');
SELECT chr(${counts});
SELECT chr(8364), chr(119070), to_hex(-1), to_hex(255::int8);
SELECT chr(55296);
SELECT 'a' || 1, 1.50 || 'a', true || 'a', 'a' || date '2024-01-02', concat(1, NULL, true, 'x'::char(3));
SELECT 1 || 2;
SELECT quote_ident('select'), quote_ident('name'), quote_ident('a1'), quote_literal(1.5), quote_nullable(NULL::int);
-- let formats: '%s and %s' ; '%2$s %1$s %s' ; '%I %L' ; '%5s|%-5s|' ; '%*s|' ; '100%%' ; '%s %s %s %s' ; '%d' ; '%' ; '%0$s' ; '%3$L' ; '%3$I' ; NULL
SELECT format(${formats}, 4, 'a b', NULL);
-- expect: 54000
SELECT repeat('x', 300000000);

-- let subjects: '' ; 'abc' ; 'aXbXc' ; 'a%c' ; 'Żółw' ; E'a\nc' ; 'ab'::char(3)
-- let likes: '' ; '%' ; 'a%' ; '%c' ; 'a_c' ; '%X%c' ; 'a\%c' ; '_ó%' ; 'ż%' ; '%_' ; 'ab' ; 'a\'
-- let like_operators: LIKE ; NOT ILIKE
SELECT ${subjects} ${like_operators} ${likes};
SELECT 'a%c' LIKE 'a!%c' ESCAPE '!', 'a\c' LIKE 'a\c' ESCAPE '', 'a!' LIKE 'a!!' ESCAPE '!';
SELECT 'a' LIKE 'a' ESCAPE 'ab';
-- let similars: 'a%' ; '%(b|d)%' ; 'a.c' ; '[a-c]+' ; '_{3}' ; 'a\%c'
SELECT ${subjects} SIMILAR TO ${similars};
SELECT substring(${subjects} SIMILAR 'a%' ESCAPE '#');
-- let patterns: '' ; 'b' ; '^a.c$' ; '(a)(x)?' ; 'a|ab|abc' ; '[[:upper:]]' ; '\w+' ; '\W' ; '[^a]*' ; 'X.*?' ; '\yc' ; '[]%]' ; 'x{0,1}' ; '(' ; '\q' ; '[b-a]' ; '(?i)x'
-- let regex_operators: ~ ; !~*
SELECT ${subjects} ${regex_operators} ${patterns};
-- let regex_functions: regexp_match ; regexp_split_to_array ; substring ; regexp_count
SELECT ${regex_functions}(${subjects}, ${patterns});
SELECT regexp_replace(${subjects}, ${patterns}, '<\1\&\\>', 'g');
SELECT regexp_replace('AbA', 'a', '-', 'i'), regexp_replace(E'a\nb', '^', '>', 'gn'), regexp_like('A', 'a', 'i'), regexp_substr('ab12', '\d+');
SELECT regexp_replace('4111111111111111', '\d{12}(\d{4})', '************\1');
SELECT * FROM regexp_matches('a1b22', '([a-z])(\d+)', 'g');
SELECT * FROM regexp_split_to_table('a b  c', '\s+');
SELECT regexp_match('a', 'a', 'g');
SELECT regexp_match('a', 'a', 'z');
-- expect: 0A000
SELECT 'aa' ~ '(a)\1';
-- expect: 0A000
SELECT 'ab' ~ 'a(?=b)';
-- expect: 0A000
SELECT regexp_match('abb', '(a.*?)b+');

-- let bytes: '' ; '\x00ff10' ; '\x0' ; '\xzz' ; 'a\\b\001' ; 'a\9' ; '\xDE AD'
-- let encodings: 'hex' ; 'base64' ; 'escape' ; 'other'
SELECT encode(${bytes}, ${encodings});
SELECT encode(repeat('x', 57)::bytea, 'base64'), encode(repeat('x', 56)::bytea, 'base64'), encode(repeat('x', 120)::bytea, 'base64');
SELECT decode('AP8Q', 'base64'), decode('YQ==', 'base64'), decode('00ff', 'hex'), decode('a\000', 'escape');
SELECT decode('Y', 'base64');
SELECT length(b), b || b, substr(b, 2, 1), position('\xff' IN b), md5(b), sha256(b), sha512(b), get_byte(b, 1), set_byte(b, 0, 65), b < '\x01' FROM (SELECT '\x00ff10'::bytea) AS t(b);
SELECT get_byte('a', 1);
SELECT convert_to('ż', 'UTF8'), convert_from('\xc5bc', 'UTF8');
-- let invalid_utf8: '\xc5' ; '\x00' ; '\xc080' ; '\xeda080' ; '\xf4908080' ; '\x80'
SELECT convert_from(${invalid_utf8}, 'UTF8');
-- let uuids: 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11' ; '{a0eebc999c0b4ef8bb6d6bb9bd380a11}' ; 'a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11' ; 'a0eebc99' ; 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1g' ; '{a0eebc999c0b4ef8bb6d6bb9bd380a11'
SELECT ${uuids}::uuid;
-- binary
SELECT 'ż'::text, 'a'::char(2), 'a'::name, '\x00ff'::bytea, 'a0eebc999c0b4ef8bb6d6bb9bd380a11'::uuid, 'x'::"char", '5:9:6,7'::pg_snapshot, '5'::xid8;
SELECT pg_snapshot_xmin(s), pg_snapshot_xmax(s), pg_visible_in_snapshot('6', s), pg_visible_in_snapshot('8', s), pg_snapshot_xip(s) FROM (SELECT '5:9:6,7'::pg_snapshot) AS t(s);
SELECT '5:9:10'::pg_snapshot;
-- let bytea_match: LIKE 'a%' ; NOT LIKE 'a%'::bytea ; LIKE 'a%'::bytea ESCAPE '!'::bytea
-- expect: 0A000
SELECT 'ab'::bytea ${bytea_match};
SELECT 'ab'::bytea LIKE 'a%'::text;
SELECT 'ab'::bytea ILIKE 'a%';

-- Each group takes the longest text with which the rest matches.
-- let ambiguous_pattern: '^(EUR|EURO)(.*)$' ; '(?i)(eur|euro)(\w*)' ; '(E|EURO\d+)\Y(é|\w+)' ; '(\w?(?:UR)?)(.*)' ; '()|(x)' ; '([(|]|\(|{|E|EU)+(R?)'
SELECT regexp_match('EURO12é x', ${ambiguous_pattern}), regexp_replace('EURO12 EURO3', ${ambiguous_pattern}, '<\2>', 'g');
SELECT length((regexp_match('a,' || repeat('ab', 50000), '^(.*)(,|;)(a|b|ab)*$'))[3]);
-- let trimmed_bytes: '' ; '\x00' ; '\xff00' ; '\xc3ff00'
SELECT btrim(b, ${trimmed_bytes}), ltrim(b, '\x00ff'), rtrim(b, '\x00ff') FROM (VALUES ('\x00ffc300ff00'::bytea), ('\x00'), ('')) AS t(b) ORDER BY b;
SELECT trim(BOTH '\x00'::bytea FROM '\x006100'::bytea), btrim('xax', 'x'), pg_typeof(ltrim(NULL, NULL));
