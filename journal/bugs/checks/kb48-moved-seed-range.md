# KB48: CI's seeds had been moved past failing ones

**Found by.** A review (by a model) of the project's history.

**How it showed.** The range went from 1-60 to 38-77 and then to 38-64, each time in a commit that listed an excluded seed as failing.

**Cause.** The range was chosen by its result.

**Fix.** CI runs seeds 1 to 78.

**Cost.** 51 more scenarios. To keep CI under an hour, two socket scenarios run at once on 8 cores.

**Test.** `make test-virtual`.
