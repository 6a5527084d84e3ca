-- ALTER ROLE ... SET role fails with 42704, as if there were no such setting.
CREATE ROLE owners;
CREATE ROLE deployer LOGIN IN ROLE owners;
ALTER ROLE deployer SET role = owners;
SELECT rolconfig FROM pg_roles WHERE rolname = 'deployer';
