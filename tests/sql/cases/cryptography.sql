CREATE EXTENSION pgcrypto;
CREATE EXTENSION "uuid-ossp";
-- let salt: '$2a$06$RQiOJ.3ELirrXwxIZY8q0O' ; '$1$Szzz0yzz' ; '$2a$06$short' ; '$2a$03$RQiOJ.3ELirrXwxIZY8q0O' ; NULL
-- let password: '' ; 'pässword' ; repeat('x', 100)
SELECT crypt(${password}, ${salt});
-- let generator: 'bf' ; 'BF', 4 ; 'md5' ; 'bf', 3 ; 'bf', 32 ; 'bf', -1 ; 'other'
WITH hashes AS MATERIALIZED (SELECT crypt('secret', gen_salt(${generator})) AS hash)
SELECT left(hash, 3), length(hash), crypt('secret', hash) = hash, crypt('other', hash) = hash FROM hashes;
-- expect: 0A000
SELECT crypt('a', 'ab');
-- expect: 54000
SELECT crypt('a', gen_salt('bf', 20));
-- let cipher: 'aes' ; 'AES-ecb' ; 'aes-cbc/pad:pkcs' ; 'aes/pad:none'
-- let size: 0 ; 5 ; 16 ; 20 ; 32 ; 40
SELECT encrypt(repeat('d', ${size})::bytea, 'key', ${cipher});
SELECT encrypt_iv('0123456789abcdef', repeat('k', ${size})::bytea, repeat('i', ${size})::bytea, ${cipher});
SELECT md5(decrypt_iv(encrypt_iv(repeat('0123456789abcdef', 10000)::bytea, 'key', 'iv', ${cipher}), 'key', 'iv', ${cipher}));
SELECT decrypt(encrypt('data', 'key', 'aes'), 'other', 'aes');
SELECT decrypt('short', 'key', 'aes');
-- expect: 0A000
SELECT encrypt('a', 'b', 'bf');
-- let name_space: uuid_nil() ; uuid_ns_dns() ; uuid_ns_url() ; uuid_ns_oid() ; uuid_ns_x500()
SELECT ${name_space}, uuid_generate_v3(${name_space}, 'example.com'), uuid_generate_v5(${name_space}, 'é');
SELECT substr(uuid_generate_v1()::text, 15, 3), substr(uuid_generate_v1mc()::text, 15, 3), uuid_generate_v1() = uuid_generate_v1();
DROP EXTENSION pgcrypto, "uuid-ossp";
