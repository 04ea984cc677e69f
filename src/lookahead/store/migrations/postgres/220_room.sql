-- The primary's node keeps this in the future for as long as a replica's disk is nearly full.
ALTER TABLE version ADD short_of_room_until timestamptz;
