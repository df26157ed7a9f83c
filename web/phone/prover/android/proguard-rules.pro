# JNA finds these classes and their members by name.
-keep class com.sun.jna.** { *; }
-keep class blindnotary.* { *; }
-dontwarn java.awt.**
