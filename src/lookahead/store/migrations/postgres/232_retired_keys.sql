-- A value for each data key that a rotation has replaced: see `store.retired_keys`.
ALTER TABLE version ADD retired_keys bytea[] NOT NULL DEFAULT '{}';
