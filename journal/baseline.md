# Baseline

The tag `baseline` is commit `faab4fd6e455dc4ef39ca0038178897c87819e77`, the first that does the whole job: the daemon
announces its keys to unmodified DHT servers, and the oracle confirms it. Later versions are measured against it.
