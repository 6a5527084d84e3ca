-- information_schema.check_constraints has the checks of the domains that one owns, and lists equal checks once.
CREATE DOMAIN grams AS int NOT NULL CONSTRAINT positive CHECK (VALUE > 0);
CREATE DOMAIN pieces AS int CONSTRAINT positive CHECK (VALUE > 0);
ALTER DOMAIN grams ADD CHECK (VALUE < 1000) NOT VALID;
CREATE TABLE crate (n int CONSTRAINT few CHECK (n < 9), weight grams);
CREATE TABLE pallet (n int CONSTRAINT few CHECK (n < 9));
SELECT constraint_name, check_clause FROM information_schema.check_constraints WHERE constraint_schema = 'public' ORDER BY 1;
CREATE ROLE packer;
ALTER DOMAIN pieces OWNER TO packer;
SET ROLE packer;
SELECT constraint_name, check_clause FROM information_schema.check_constraints WHERE constraint_schema = 'public' ORDER BY 1;
RESET ROLE;
