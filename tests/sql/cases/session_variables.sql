-- The syntax of search_path.
CREATE SCHEMA "path ""a"", b";
CREATE SCHEMA ppppppppppppppppppppppppppppppppppppppppppppppppppppppppppppppp;
-- let path: E'x,\n\tpublic' ; E'\r\n PUBLIC\f,\tpg_catalog\n' ; 'pub lic' ; 'public,' ; ',public' ; '' ; ' ' ; '"", public' ; '"public"x'
-- let path: '"path ""a"", b" , public' ; '"public' ; 'pub"lic"' ; '"PUBLIC"' ; repeat('p', 70)
SELECT set_config('search_path', ${path}, false), current_schemas(false);
DROP SCHEMA "path ""a"", b", ppppppppppppppppppppppppppppppppppppppppppppppppppppppppppppppp;

-- A custom parameter stays defined.
SELECT current_setting('app.local', true) IS NULL;
SELECT set_config('app.local', '7', true);
SELECT current_setting('app.local'), current_setting('APP.Local', true) IS NULL;
BEGIN;
SAVEPOINT before_set;
SET app.undone = '7';
ROLLBACK TO before_set;
SHOW app.undone;
ROLLBACK;
SET app.cleared = '7';
RESET ALL;
SHOW app.cleared;
SHOW app.unknown;
