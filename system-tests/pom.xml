<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.signonce</groupId>
    <artifactId>signonce-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>signonce-system-tests</artifactId>
  <description>Tests on clusters of real processes, and architecture tests.</description>
  <dependencies>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-bench</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.networknt</groupId>
      <artifactId>json-schema-validator</artifactId>
      <version>1.5.9</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-protocol</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
