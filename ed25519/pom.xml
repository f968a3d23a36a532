<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.signonce</groupId>
    <artifactId>signonce-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>signonce-ed25519</artifactId>
  <description>Variable-time Ed25519 arithmetic in vector lanes, for verification and for the load generator.</description>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <compilerArgs combine.children="append">
            <arg>--add-modules=jdk.incubator.vector</arg>
            <arg>-Xlint:-incubating</arg>
          </compilerArgs>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
