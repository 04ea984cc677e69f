-- Older gateways must stop first.
-- They speak another protocol, so they could neither reach the new runners nor take over their scripts.
SELECT;
