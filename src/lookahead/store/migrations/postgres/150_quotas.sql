-- The quotas as each `cluster quota` left them. `cluster.quotas` says when they count, and when cluster.toml does.
CREATE TABLE quotas (
    revision bigint PRIMARY KEY,
    quotas jsonb NOT NULL  -- By name, the fields of `core.config.Quota` in order.
);
