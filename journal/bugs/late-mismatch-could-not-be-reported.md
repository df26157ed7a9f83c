# A mismatch that was found after the fetching couldn't be reported

The flow offered no report after the last page, since under older templates such a failure can depend on a bound. A shape's lists are judged only then, so their faults never reached the marketplace. A mismatch is found with the bounds left out, and is now offered whenever it is found.
